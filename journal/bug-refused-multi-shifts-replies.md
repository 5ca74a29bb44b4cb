# A refused `MULTI` shifted the replies of go-redis

**Found by** a model tester of the clients, without any fault. One goroutine called `TxPipelined` of go-redis 9.7.3, 9.18 or 9.21, and others that shared its client got the replies to earlier requests.
A debit was charged, but returned `ERR`.

**Cause.** The node answered `MULTI` with an error. The library then reads no further reply, and reuses the connection if the others have not arrived yet, as after a request of several TCP segments.

**Fix.** `MULTI` returns `OK`. The commands behind it get errors and `EXEC` gets `EXECABORT`, as before. That is how Redis aborts a transaction, so libraries read every reply.

A model tester of the fix found a regression. After `await multi({pipeline: false})`, the cluster client of ioredis sent `INCR` to another node than `MULTI`, which executed it in 17 to 23 of 30 transactions.
Redis does the same, but the error had stopped such a program. ioredis reads every reply in any case, so it still gets the error.

**Tests.** `TestRefusedFeaturesExecuteNothing` and `TestRefusalOfATransactionSuitsEachLibrary`. On real processes, the tester's script failed 3 of 3 runs before and none of 3 after. With the fix it also passes with go-redis 9.7.3.

**Cost.** A program learns of the refusal at its first command instead of at `MULTI`. An ioredis that does not send its name behaves as it does with Redis.
