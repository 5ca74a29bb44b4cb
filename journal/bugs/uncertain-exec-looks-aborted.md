# phpredis reported an uncertain transaction as aborted

**Found by** a model tester. In a failover, `exec()` returned `false` for transactions that had executed, so a `WATCH` loop charged up to 6 of 12 cards twice.

**Cause.** In Redis, an error of `EXEC` means that nothing has executed, and phpredis discards it.

**Fix.** A node or gateway closes the connection instead, if its client is no known library, and has sent each request from `MULTI` to `EXEC` alone, in upper case and in RESP2. phpredis does that, and raises an exception at the close. The manual has always named a lost connection as an uncertain outcome.

**Rejected.** An array with the error for each command made ioredis resolve `exec()`. A model tester showed that an exhausted rate limiter then admitted 20 more requests. A close for every client makes ioredis resend the transaction, and redis-py report a failed watch. Both usually send `MULTI` with its commands ([the exception](redis-py-repeats-large-uncertain-transaction.md)).

**Tests.** `TestUncertainExecClosesOnlyAClientThatAwaitsEachReply`, `TestUncertainExecInAPipelineAlsoFailsItsLastCommandAfterWatch` and `TestExecThatIsNotProposedFollowsTheReplyToItsLastCommand`.

**Inside `pipeline()`** a model checker found the same fault, on 4 of 12 cards. That transaction looks like one of redis-py. But phpredis raises an exception for an error in place of `QUEUED`, and redis-py still raises that of `EXEC`.
So after `WATCH`, the last `QUEUED` waits for an `EXEC` that directly follows it, and becomes the error too. The connection then closes, because phpredis 6 would take the second error for the reply to its next command. A library with a known name is exempt: that close failed a further call of node-redis.

**Without `WATCH`** the same applies if the client has given no sign of its library, and sends nothing behind `EXEC`. Its later requests do not wait, and any of them cancels the rule, so a shared connection loses no other call.
Such a client, as redis-py before 5.0, still gets the error for `EXEC`, but must reconnect afterwards. `TestUncertainExecWithoutWatchFailsItsLastCommandUnlessARequestFollows` shows it.

**Open.** `pipeline()` still returns an empty result, as for a failed watch, if the network separates `EXEC` from the last command, or if further commands follow a transaction without `WATCH`.
Those bytes are also what clients with a shared connection send, whose other calls a close would fail. Without `WATCH`, an empty result always stands for an error.
