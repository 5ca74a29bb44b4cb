# redis-py counted a shard twice

**Open with reads from replicas. Found by** a model tester of the clients. `dbsize(target_nodes=PRIMARIES)` of redis-py 7.4.0 returned 200 for 100 keys after the leadership had moved
to a node that was down at the client's start. The asyncio client did so after the sixth of several plain transfers too. a048044 counted 100 in the first case, and raised in the second.

**Cause.** At `MOVED`, the library demotes the former master only if its slot map lists the target, and `CLUSTER SLOTS` [omits a failed follower](slot-map-lists-dead-follower.md).
The asyncio client also [keeps old roles](redis-py-asyncio-keeps-old-roles.md). The former master then [answers as a follower](keyless-command-moved-after-transfer.md).

**Fix.** A follower whose leader is not silent closes a connection of redis-py 500 ms after `DBSIZE`, unless it has sent `READONLY`. The library reloads its map and asks the masters again.
a048044 answered `MOVED` there, at which the library raised. `SCAN` is unchanged, because it may repeat keys, and `scan_iter` does not retry its later pages.

**Tests.** `TestFollowerClosesRedisPyConnectionAtKeyCount`. On real processes, the variant `default` of `redis_py_dbsize_counts_shard_twice` in test/knownissues passes, and fails without the fix.

**Cost.** The first `dbsize` after a change of leader can take 500 ms longer. An asyncio client with outdated roles raises `ConnectionError` in `dbsize` until the leadership returns or the client is replaced, also where a follower's count would have been correct.
So does a single-node client at a follower.

**What remains.** A client that reads from replicas sends `READONLY` on every connection, and still counts twice: the variant `replica_reads`, which a048044 passes.
From the code, so can a client without its library name, and any client while the leader is silent.
A model tester of the fix saw 3 double counts in 1,896 asyncio calls under repeated transfers, of unknown cause, against 3,762 in 7,875 before. 404 calls raised, and the synchronous client was right in all 42,242.
The close also makes an asyncio pipeline with a raw `DBSIZE` [repeat its commands](redis-py-asyncio-repeats-answered-commands.md), which raises but can leave a key deleted. The library refuses `pipeline.dbsize()`.

| Alternative | Why it was not kept |
|---|---|
| `CLUSTERDOWN` instead of the close | The asyncio client then aborts the commands of all tasks and resends them. Beside five `dbsize` calls, 1,000 `INCR` calls added 1,017 to 1,046. With the close they add 1,000 |
| Close at once | The library used up its four attempts before the other shards knew the new leader, and `TestKeylessCommandsSurviveATransfer` failed 9 of 15 runs |
| Close after `READONLY` too | The same request serves `target_nodes=REPLICAS`, and a048044 documents that a follower answers it |
| List failed followers for redis-py | The clients that are still affected read from replicas, so they would choose the dead node again. The asyncio client [fails every call](redis-py-asyncio-keeps-old-roles.md#what-was-tried) while the map lists a dead former leader |

## What was tried for reads from replicas

Two rules for connections of redis-py that have sent `READONLY` were built as prototypes, run on real processes, and undone. Each passes `replica_reads`. With each, the asyncio client still counts 200, where a048044 counts 100.

| Rule | Why it was not kept |
|---|---|
| A follower names itself in five `MOVED`s before it names the leader, because the library reloads its map at every fifth | The asyncio client then closes all connections and resends the commands of other tasks. Beside one redirected `SET`, 800 `INCR` calls on another shard added 808, in 12 of 12 transfers. Without the rule they added 800 in all 12, and in all 8 on a048044 |
| After a follower has redirected such a connection, it closes at the next `DBSIZE`, once | `dbsize(target_nodes=node)` at that follower raises `ConnectionError`, because the library does not retry on a given node. a048044 documents that a follower answers it, and does. Of two affected clients, the second still counted 200 |

Those figures for the first rule are with a count of `MOVED`s for each node. With a count for each connection, the asyncio client reconnected and raised `TTL exhausted` in 10 of 12 transfers.
The rule cannot be limited to the synchronous client, which sends the same library name. Limiting it to leaders that a map has omitted was not built: it would repeat writes in the transfers in which it corrects a count.
The bug is not proved unfixable.
