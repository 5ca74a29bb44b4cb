# The examples did not recover from a failover under load

**Partly fixed. Found by** model testers of the clients. At 1,500 debits and reads a second, over 96% of the go-redis example's reads still failed 24 s after the leader was killed.
The Node examples failed likewise at 3,000, and the redis-py example at 400 with a thread for each payment.

**Cause.** Each waiting debit retried by itself, and each refusal cost a connection. That saturated the process, and the resulting delays caused further attempts.

**Fix.** At most 256 debits of a shard send attempts, or 64 in Python. Once a shard has answered none for 200 ms, further ones wait while four are active. A stalled shard gets the newest waiter,
because the oldest may all expire before a reply shows its recovery.

**Tests.** `TestDebitsOfAStalledShardWaitInTheStore` and `TestRetryingDebitsAreBoundedForEachShard`, and the tester's script for Node, in which no call fails.

**Cost.** A store completes at most 256 debits of a shard in one round trip. If commits take over 200 ms, a debit can wait for an earlier one.

## go-redis with many shards

With 39 shards and 3,000 debits and reads a second, on four CPUs of a busy host that it shared with the nodes, the go-redis example still failed every read, even before the fault. On three CPUs, that of a048044 failed over 90%.

**Cause.** go-redis opens a socket for each pending attempt, and closes it at the call's deadline. The process held up to 16,408 descriptors, and the run opened 125,000 connections. Dials and handshakes took 38% of its CPU time.

**Fix.** The reads of a node share four sockets, and its debits [up to 32](go-redis-debits-wait-for-sockets.md). A socket that becomes free sends all waiting commands as one pipeline, except the expired ones.

**Tests.** `TestPendingGoRedisReadsShareSockets`. In the tester's scenario no call failed in two runs with a pause and one with a kill, with at most 579 descriptors.

**Cost.** A command waits for up to one more round trip if all sockets are busy.

| Rejected option | Reason |
|---|---|
| Send debits only to the node that has just answered one | Still collapsed. The next two rows include it |
| `MaxConcurrentDials: 1` | Collapsed in both runs |
| `MaxConcurrentDials: 2` and `PoolSize: 8` | No call failed in one run, but it limits a node to eight calls in a round trip |
| The `AutoPipeline` of go-redis | Not tried: it is marked as experimental |

## What remains

With a thread for each payment, a Python process that is short of CPU time misses the deadlines of reads around the election (`redis_py_example_overloaded_by_backlog` in test/knownissues).
That began between 400 and 700 payments a second, depending on the host's load. Thousands of threads wait for their debits and then compete for the interpreter lock, so the application starts new payments up to 5 s late.
Over 99% of the failed reads had expired before they reached the store, and none spent more than 0.6 s in it.

| Rejected option | Reason |
|---|---|
| Eight active debits a shard instead of 64 | The slowest read fell from 1,887 to 257 ms in one run, but it limits a shard to eight debits in a round trip |
| Beyond eight active debits, admit 1.25 waiters for each new debit | 318 ms with spare CPU time. Without it, the backlog lasted longer: 7,503, 4,458 and 4,244 reads failed, against 3,594, 1,906 and 3,937 in simultaneous runs |
