# The authorize example failed while creating a card in a failover

Found by a model tester of the clients. With `-open-with`, it exited 1.5 s after the leader was cut off.

**Cause.** An unknown outcome of `SET NX` was fatal.

**Fix.** It repeats the command, which cannot change an existing card.

**Test.** `TestCardIsCreatedThroughAFailover`. On real processes: approved after 10.0 s.

**Cost.** None of its own.
