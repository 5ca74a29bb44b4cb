# Client: finding a new leader, and batching

## Problem

The client must find a new leader within tens of milliseconds, notice a leader that has gone silent, and never
resend a write that could apply twice. At peak one shard receives about 6,000 reads a second, so anything done
for each waiting request during a 10 s failover is done 60,000 times.

## Options for finding the leader

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Each request follows `MOVED` and backs off by itself | With a 20 ms cap, 60,000 waiting requests retry 3 million times a second. A longer cap adds itself to the gap. Writes also go to nodes that are only a guess. |
| Poll `CLUSTER SLOTS` | Each reply lists 320 nodes, and nodes of other shards learn of an election only through gossip. |
| Close the connection after a short timeout | A 2 s pause, which changes no leader, would leave every `SET` in flight with an unknown outcome. |
| Queue the requests, and probe the shard's own nodes with `EXISTS` | Chosen. |

A probe is an ordinary read, so it needs no new command and works on any Redis Cluster. A node without a leader
holds it until it knows one, which reports the election without waiting for the next poll. Only an answer, never a
redirect, makes a node the leader; that costs one round trip for each failover.

Suspicion and failure are separate. After 200 ms of silence the client only stops sending and starts probing, which
is harmless, so the threshold can be low. It abandons the connection when another node answers, or after 0.9 s for
reads and 5 s for writes. Silence is counted in monitor ticks, so a pause of the client's own process suspects nobody.

## Batching

Each connection has a writer goroutine that sends everything queued in one write. The guess was that this batches by
itself under load. It did not for blocking calls: Go runs a woken goroutine next on the same thread, so the writer
ran as soon as one caller blocked. Now the writer yields once after it wakes.

`go test ./client -bench .`, 64 shards of one node, client on 8 CPUs, three alternating runs. Other work kept the
machine's load average between 50 and 100, so only the comparison is meaningful.

| | Without the yield | With it |
|---|---|---|
| `Get` from 1,024 goroutines, reads/s | 289,000; 240,000; 344,000 | 392,000; 400,000; 497,000 |
| `Submit` at 400,000 reads/s, cores | 5.0; 5.2; 6.2 | 5.2; 5.1; 6.4 |

Neither form allocates for a request; `Get` allocates the value that it returns. At this rate a connection carries a
request every 160 microseconds, so most requests still cost a write, a read and two wake-ups. A flush delay would trade
latency for CPU, and was not tried.

A load generator that started a goroutine and a context timer for each pending request answered only 67,000 of
400,000 reads/s. Open-loop callers should use `Submit`.
