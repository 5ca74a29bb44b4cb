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

**Cost.** A write that waits longer than `request_timeout` for a leader raises an error, where the library used to make 16 attempts.

## Without the name

Valkey has this bug [only while a slot migrates](../cluster-clients-on-valkey.md), because it answers no `TRYAGAIN` in a failover. With `lib_name=""`, the library still sends its version, so a version without a name now selects the same rule.
`TestRedisPyIsRecognizedWithoutItsLibraryName` fails without that. On processes, the first failover gave a wrong reply before, and none of three afterwards.

## Under another name

The threaded client awaits the reply to `LIB-NAME` before it sends `LIB-VER`, in upper case and with a major version of at least 5. That handshake now selects the rule for any unknown name.
`TestRenamedRedisPyIsRecognizedByItsSequentialHandshake` shows it. On processes, three failovers gave no wrong reply. Another library with such a handshake gets `UNCERTAIN` in place of `TRYAGAIN` too.

## Open: neither name nor version

The expected failure is `unnamed_redis_py_swaps_replies`. A pooled connection of that client has no handshake, so it sends the same bytes as a program that uses a socket, and any rule applies to both. The library compares the first word of an error, and these are all the outcomes of a refusal:

| Outcome | In redis-py |
|---|---|
| `TRYAGAIN`, or `MOVED` to the same node | The double release |
| `CLUSTERDOWN`, `MASTERDOWN`, `LOADING`, a close, or no reply | A pipeline repeats the writes that other shards have executed. This was measured only for the first |
| `MOVED` or `ASK` to another node | Impossible in a shard of one node. Otherwise that node names the first again, until the library has used up its attempts |
| Any other code | No retry, but the manual of 0.4.0 knows no other code for a request that was not executed |

**An attempt that failed.** A build gave `UNCERTAIN` to every connection that had not identified itself. It had no wrong reply in six failovers, against one in five without it, on one busy CPU.
But it failed 15 tests of the server that expect the documented refusals: a read got `UNCERTAIN`, and a program could no longer resend a refused write without a request ID. That breaks the programs that follow the manual, so it was dropped.
