# phpredis reported an uncertain transaction as aborted

**Found by** a model tester. In a failover, `exec()` returned `false` for transactions that had executed, so a `WATCH` loop charged up to 6 of 12 cards twice.

**Cause.** In Redis, an error of `EXEC` means that nothing has executed, and phpredis discards it.

**Fix.** A node or gateway closes the connection instead, if its client is no known library, and has sent each request from `MULTI` to `EXEC` alone, in upper case and in RESP2. phpredis does that, and raises an exception at the close. The manual has always named a lost connection as an uncertain outcome.

**Rejected.** An array with the error for each command made ioredis resolve `exec()`. A model tester showed that an exhausted rate limiter then admitted 20 more requests. A close for every client makes ioredis resend the transaction, and redis-py report a failed watch. Both usually send `MULTI` with its commands ([the exception](redis-py-repeats-large-uncertain-transaction.md)).

**Tests.** `TestUncertainExecClosesOnlyAClientThatAwaitsEachReply`, `TestUncertainExecInAPipelineAlsoFailsItsLastCommandAfterWatch` and `TestExecThatIsNotProposedFollowsTheReplyToItsLastCommand`.

**Inside `pipeline()`** a model checker found the same fault, on 4 of 12 cards. That transaction looks like one of redis-py. But phpredis raises an exception for an error in place of `QUEUED`, and redis-py still raises that of `EXEC`.
So after `WATCH`, the last `QUEUED` waits for an `EXEC` that directly follows it, and becomes the error too. The connection then closes, because phpredis 6 would take the second error for the reply to its next command. A library with a known name is exempt: that close failed a further call of node-redis.

**Open.** `pipeline()` still returns an empty result, as for a failed watch, if the network separates `EXEC` from the last command. Without `WATCH`, an empty result always stands for an error.

**A fix that failed.** The same two errors without `WATCH`, for an unnamed client that sends nothing behind `EXEC`, made phpredis 5.3.7, 6.1.0 and 6.4.0 raise an exception.
But the close that phpredis 6 needs then failed a plain client that resends a transaction with a request ID on the same connection, as it could on 0.4.0. Both send the same bytes, so that rule was removed.
`TestClientResendsAnUncertainTransactionWithoutWatchOnItsConnection` covers that client.
