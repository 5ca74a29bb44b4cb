# The Go client sent a deadline that had already passed

**Found by** a model tester of the clients.

**Symptom.** With a `RetryTimeout` of 1 s, a client sent only overlapping `SET`s for 5.5 minutes, and then a debit. The node refused the debit and closed the connection, so about 30 `SET`s ended with `ErrUnknownOutcome` on a healthy cluster.

**Cause.** The client subtracts 2% of the age of its last reading of the node's clock from a [`CLIENT DEADLINE`](go-client-attempt-outlives-retention.md). Without debits, it renewed that reading only while no request was in flight.

**Fix.** A busy write connection also renews it each minute, with one such command in flight at most.

**Test.** `TestNodeTimeIsRefreshedWhilePlainWritesAreInFlight`. The tester's script passes.

**Cost.** One command a minute on a write connection that carries only plain writes.
