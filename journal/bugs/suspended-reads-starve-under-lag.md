# Suspended connections starved in a lagging loop

**Found by** a model tester of the commands and limits. With 300 ms of lag and 60 readers of 1 MiB, single `GET`s waited 20 s.

**Cause.** New requests run first, and under lag could spend the whole budget.

**Fix.** While connections are suspended, new requests leave them half of it.

**Tests.** `TestNewRequestsLeaveBudgetToSuspendedConnectionsOfALaggingLoop`. On real processes the slowest `GET` took 1.7 s.

**Cost.** More large reads wait one iteration under lag.
