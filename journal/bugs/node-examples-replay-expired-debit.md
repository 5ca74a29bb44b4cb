# The Node examples sent a debit long after its deadline

Found by a model tester of the clients. A debit that had ended as unknown was sent 80 s later, when the network returned and its ID had expired.

**Cause.** Both libraries queue commands while they reconnect, and the examples only stopped waiting. In all five examples, a call with a long deadline also resent for longer than the retention, and a closed socket kept retransmitting.

**Fix.** No library reconnects or queues. A debit is passed to it only on an open connection, after a check of the deadline. Each debit ends after 30 s on the monotonic or the wall clock, which covers a pause and a suspend. A silent connection is reset within 22 s more. A proxy that held an attempt for 70 s still caused a second charge, so each write connection also gets a `CLIENT DEADLINE` of 25 s. See [example-routing.md](../example-routing.md).

**Test.** `TestDebitHasANodeDeadlineUnlessTheNodeLacksTheCommand`, `TestAbandonedDebitIsNotSentAfterAnOutage`, `TestDebitEndsBeforeItsRequestIDCanExpire` and `TestSilentConnectionOfAnAbandonedDebitIsReset`. On real processes: one charge with both libraries.

**Cost.** A debit with a deadline above 30 s ends as unknown at 30 s. Each write connection is replaced after 20 s, and opening one takes two more round trips.
