# Threads of redis-py got each other's replies

**Found by** a model tester. 32 threads shared a `RedisCluster` while a leader was killed and 30% of new connections were reset. A `GET` returned another thread's `OK` in 3 of 3 runs.

**Cause.** After `TRYAGAIN`, or a `MOVED` that names the same node, redis-py 7.4.0 releases its connection and takes another from the same pool. If that fails, it releases the first again, although another thread may own it.

**A fix that failed.** `CLUSTERDOWN` leaves that loop, and the library still retries. But it then repeats a whole pipeline, including the commands that other shards have executed.
These are the values of a counter on a healthy shard, which each pipeline increments once, while another shard's leader is dead:

| Refusal | Pipelines in three runs | Counter |
|---|---|---|
| `TRYAGAIN` | 9, 9, 8 | 9, 9, 8 |
| `CLUSTERDOWN` | 10, 10, 10 | 15, 16, 15 |
| `UNCERTAIN` | 13, 14, 14 | 13, 14, 14 |

The asyncio client was expected to repeat the writes of other tasks at `CLUSTERDOWN` too, but did not in these runs.

**Fix.** redis-py gets `UNCERTAIN` in place of both replies. No library retries it, and programs that follow the manual do.

**Tests.** `TestRedisPyGetsNoRefusalThatItRetriesOnTheSameNode` and `TestLibraryThatSharesAConnectionIsNeverSentToTheSameNode`. On real processes, two runs of three failovers gave no wrong reply.

**Cost.** A write that waits longer than `request_timeout` for a leader raises an error, where the library used to make 16 attempts. A redis-py that sends no name gets no rule.
