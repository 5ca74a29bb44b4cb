# The redis-py example returned another thread's reply

Found by a model tester of the clients. During a failover in which some new connections failed, a read returned the balance of another card, and debits swapped decisions.

**Cause.** After a retry whose connect fails, `RedisCluster` 7.4.0 releases its previous connection a second time, so two threads share a socket.

**Fix.** The example uses no `RedisCluster`. An attempt takes one connection from a plain pool, and closes it unless it has read the whole reply. Limiting the library to one iteration would have fixed only this symptom. See [example-routing.md](../example-routing.md).

**Test.** `TestEachCallGetsItsOwnReplyWhileConnectionsFail`, which failed only for redis-py. On real processes: ten failovers, with resets or near the connection limit, gave no wrong reply.

**Cost.** None of its own.
