# redis-py repeated an uncertain transaction that began with a large command

**Found by** a model tester of the fix in [uncertain-exec-looks-aborted.md](uncertain-exec-looks-aborted.md), which had caused it. With default options and an `HSET` of 8 KB first, one kill of a leader charged 4 or 5 of 24 cards twice.

**Cause.** redis-py sends a piece of more than 6,000 bytes apart from `MULTI`. The gateway took that for phpredis, and closed the connection. redis-py then resends the transaction, or raises `WatchError`.

**Fix.** A library with a known name, or with a version and no name, gets the error. So does any connection that has once sent `MULTI` alone and then two requests together. A connection keeps that evidence when it passes to another thread or process.

**Tests.** `TestUncertainExecDoesNotCloseRedisPyAfterASeparateMulti`, `TestOnlyASplitPipelineExemptsLaterTransactionsFromTheClose`, `TestAdoptedConnectionKeepsItsLibraryEvidence`.

## Without that evidence

A redis-py with another name or none still got the close if every request arrived alone. With commands of just over 6,000 bytes and no name, 6 of 9 runs showed a double charge.

**Fix.** redis-py sends `MULTI` alone only before more than 6,000 bytes, so a smaller transaction keeps the close. A larger one gets a malformed array header with the text `UNCERTAIN`, and the close a second later.
redis-py raises `ValueError`, or `InvalidResponse` with hiredis, and resends after neither. phpredis accepts the header, and raises an exception at the close.

**Why not for every client.** By the source of phpredis 5.3.7 to 6.4.0, `exec()` raises an exception only if the reply is missing or begins with `*`. No well-formed reply of that kind is an error for the others: ioredis resolves an array of errors, and `RedisCluster` of phpredis returns it as an abort.
The malformed one would take the error `UNCERTAIN` from the programs that handle it.

**Test.** `TestNoLibraryRepeatsAnUncertainTransactionOrReportsItAsAborted` runs both libraries. It passed with phpredis 5.3.7, 6.1.0 and 6.4.0. redis-py 4.6.0, with threads or asyncio and with or without hiredis, resent nothing to a mock with that reply.

**Cost.** In this case redis-py raises no `ResponseError`. `RedisCluster` of phpredis 5 waits for its read timeout if its process stalls for that second.
