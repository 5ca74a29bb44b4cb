# phpredis reported an uncertain transaction as aborted

**Found by** a model tester. In a failover, `exec()` returned `false` for transactions that had executed, so a `WATCH` loop charged up to 6 of 12 cards twice.

**Cause.** In Redis, an error of `EXEC` means that nothing has executed, and phpredis discards it.

**Fix.** A node or gateway closes the connection instead, if its client has sent `MULTI` and `EXEC` each alone, in upper case and in RESP2. phpredis does that, and raises an exception at the close. The manual has always named a lost connection as an uncertain outcome.

**Rejected.** An array with the error for each command made ioredis resolve `exec()`. A model tester showed that an exhausted rate limiter then admitted 20 more requests. A close for every client makes ioredis resend the transaction, and redis-py report a failed watch. Both send `MULTI` with its commands.

**Tests.** `TestUncertainExecClosesOnlyAClientThatAwaitsEachReply`.

**Open.** A transaction inside `pipeline()` of phpredis looks like one of redis-py, and still gets the error. What phpredis reports then was not run.
