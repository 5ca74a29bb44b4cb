# The redis-py example kept every thread and socket

A model tester of the clients counted 1,164 threads and 719 descriptors on 64 shards of 3 nodes.

**Cause.** The reads and the writes of each node had up to 64 threads, each with a socket, and none ended unless the node timed out. Each change of leader and each refresh of the slot map could add some.
Unlike Go and Node.js, Python keeps the usual soft limit of 1,024 descriptors.

**Fix.** A store keeps at most 512 idle threads. Before it starts a thread, and before each refresh, it retires the least recently used clients beyond that.
An idle timeout was rejected: it bounds nothing during a rolling restart, and makes a quiet application reconnect for most calls.

Each row is one run on 64 shards of 5 nodes, which shared 4 CPUs with the clients. One machine was paused for 25 s, killed and started, and then all were restarted in turn.
No run reached 1,024 descriptors, but the count still grew at the end of each run without the fix.

| Application threads | Duration, rolling restarts | Descriptors at the end | Threads at the end |
|---|---|---|---|
| 20 | 130 s, 1 | 435 | 591 |
| 100 | 170 s, 1 | 659 | 1,015 |
| 300 | 210 s, 2 | 701 | 1,394 |
| 300, with the fix | 210 s, 2 | 397 | 818 |

In the first run the Go client peaked at 214 descriptors, go-redis at 221, rueidis at 208, ioredis at 228 and node-redis at 245, so they are unchanged.

**Test.** `TestRedisPyStoreLimitsItsIdleSockets`, which leaves 640 sockets open without the fix.

**Cost.** The next call to a retired node opens a connection. The last two runs completed 58,457 and 60,545 calls, and none failed.
