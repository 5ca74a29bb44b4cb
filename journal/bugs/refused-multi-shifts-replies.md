# A refused `MULTI` shifted the replies of go-redis

**Found by** a model tester of the clients, without any fault. One goroutine called `TxPipelined` of go-redis 9.7.3, 9.18 or 9.21, and others that shared its client got the replies to earlier requests.
A debit was charged, but returned `ERR`.

**Cause.** The node answered `MULTI` with an error. The library then reads no further reply, and reuses the connection if the others have not arrived yet, as after a request of several TCP segments.

**Fix.** `MULTI` returns `OK` if more input has arrived behind it. Its commands get errors and `EXEC` gets `EXECABORT`, as before. That is how Redis aborts a transaction, so libraries read every reply.

A first version always returned `OK`, and two model testers found a regression. A program that awaits `MULTI` on a cluster client can send the next command to another node, which executes it: 15 to 24 of 30 transactions with ioredis and node-redis.
Redis does the same, but the error had stopped such a program. A third tester showed that on a shared connection, another caller's request can follow an awaited `MULTI`.
ioredis, node-redis and rueidis share connections and read every reply, so they get the error in any case.

**Tests.** `TestRefusalOfATransactionSuitsEachLibrary` and `TestRefusedFeaturesExecuteNothing`. On real processes, the tester's script failed 3 of 3 runs before and none of 3 after.

**Cost.** An ioredis that sends no name, such as 5.4.1, can still get `OK` for an awaited `MULTI`. Beside concurrent reads, 1 to 8 of 30 transactions were [executed](cluster-client-bypasses-transaction.md), and none by a048044.

**Limit.** go-redis sends `MULTI` and the start of the next command in one write. A proxy or a `WriteBufferSize` that splits it exactly after those 15 bytes brought the error back.
The node then had the same input as for an awaited `MULTI`, which needed the error. [Transactions](../transactions.md) removed that: the node waits 250 ms for the rest, and closes the connection with the error.
