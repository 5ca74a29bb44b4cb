# redis-py repeated an uncertain transaction that began with a large command

**Found by** a model tester of the fix in [uncertain-exec-looks-aborted.md](uncertain-exec-looks-aborted.md), which had caused it. With default options and an `HSET` of 8 KB first, one kill of a leader charged 4 or 5 of 24 cards twice.

**Cause.** redis-py sends a piece of more than 6,000 bytes apart from `MULTI`. The gateway took that for phpredis, and closed the connection. redis-py then resends the transaction, or raises `WatchError`.

**Fix.** A library with a known name, or with a version and no name, gets the error. So does any connection that has once sent `MULTI` alone and then two requests together. A connection keeps that evidence when it passes to another thread or process.

**Tests.** `TestUncertainExecDoesNotCloseRedisPyAfterASeparateMulti`, `TestOnlyASplitPipelineExemptsLaterTransactionsFromTheClose`, `TestAdoptedConnectionKeepsItsLibraryEvidence`.

**Open.** A redis-py with another name, with neither name nor version, or adopted from a gateway of 0.4.0 can still get the close if every command arrives alone before its connection has given that evidence. That needs commands of just over 6,000 bytes or, by its source, hiredis and larger ones.
With such commands and no name, 6 of 9 runs showed a double charge before the evidence lasted for the connection, and none of 9 after.
No reply that was tried suits all clients: phpredis 6 discards a single error, and its `RedisCluster` returns an array of errors, or a malformed one, as `[false]`.
