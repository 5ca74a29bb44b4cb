# An attempt of the Go client outlived its request ID

Found by a model tester of the clients. With a `RetryTimeout` of 50 s and a retention of 1 minute, a debit was resent after 45 s and delayed by 25 s. One call charged twice.

**Cause.** `RetryTimeout` limited when an attempt was sent, but nothing limited when it arrived.

**Fix.** The client closes a connection whose debit is unanswered 5 s after `RetryTimeout`, with a reset, so that the kernel stops retransmitting. Resending ends 10 s before the retention.

That alone was not enough. The call then failed at 55 s, but the proxy still delivered the debit at 70 s, and the card was charged twice. A pause between the client's check and its write does the same.
So each debit is covered by a `CLIENT DEADLINE` on the node's own clock, after which the node refuses it. The client converts its deadline with the last reading that the node returned, which errs on the early side,
and subtracts 2% for drift. A wall-clock deadline was rejected, because nothing else in leasekv needs synchronized clocks. Nodes of earlier releases report no `clock_ms` and get no deadline.

**Test.** `TestLateAttemptOfADebitEndsWithItsConnection`, `TestClosedConnectionIsReset`, `TestNodeRefusesADebitThatArrivesAfterItsCallHasEnded` and `TestNodeDeadlineIsNeverLateAndAtMostSlightlyEarly`.
On real processes: one charge, also after the proxy has delivered the late attempt.

**Cost.** One command a second on a write connection that carries debits, and one a minute on any other. The node reads its clock once for each such debit.
