# A debit of the Go client waited for the whole `RetryTimeout` behind a plain write

**Found by** a model tester of failovers.

**Cause.** Expiry stopped at the first unsent request that continued, although classes and callers have different timeouts.

**Fix.** A queue that has not been empty for 250 ms is examined whole, at that interval. An idle or flowing queue pays nothing.

**Test.** `TestUnsentRequestsEndBehindOneThatContinues`.
