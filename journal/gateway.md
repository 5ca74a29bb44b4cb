# The gateway

## Problem

A plain Redis client completed 25 of 100 `SET`s. Cluster clients followed redirects in twelve known wrong ways, each answered by another rule on the nodes. The routing had to be done once, on our side.

## Structure

The node's server became a command server with a `Backend`. The gateway's backend forwards the validated arguments, so a new command needs no gateway code: the payment commands were written at the same time, and their replies equal a node's byte for byte.
The Go client's routers and its discovery are used unchanged. Connections to nodes speak RESP3, because RESP2 can be derived from it, but a RESP2 array does not show whether it was a map.

## Order within a slot

A router keeps no order when it resends or hedges.

| Option | Verdict |
|---|---|
| One request of a slot at a time | Not built: a pipeline on one key would take a commit for each write |
| One order for all writes of a shard | Not built: one client's retry would hold all others |
| A queue for each connection and slot | Chosen. A write follows its predecessor on one node connection, or waits for its reply. Reads go out together, and one that is answered out of order is read again |

`TestRequestsToOneSlotExecuteOnceAndInOrder` runs the real sessions and routers against a seeded model of a shard: 500 seeds and about 100,000 requests, with resets, refusals, pauses and changes of leader.
Nine conditions were removed, one at a time. Five mutants produced a reordering or a false `TRYAGAIN`, and one exceeded the bound on repeated reads. Three survived, and all guarded one case: a node drops a write after `UNCERTAIN`, leads again, and commits the next write of that connection.
The gateway cannot see that if both replies are `UNCERTAIN`, so the node now lets a gateway's connection write in one term only, and the three conditions were deleted. A node of 0.3.0 lacks the rule, and gets one write of a slot at a time.

The first test with killed leaders found a bug: a router reports a request that its host has declined as timed out, if the monitor removes it. Credits behind a retried one got `UNCERTAIN` within a second.

## Shared connections

A shared connection cannot be paused for one slow client. Each session has a window of 1 MiB of expected replies, and a large reply that finds no space is discarded and read again later.

The first version expected 16 KiB of each reply on a new connection. 500 new connections that each pipelined 300 `GET`s of 1 MB, and read nothing, then queued 32 GB on the shared connection, and another client's read took 19 s.
A new connection now starts with two requests, on the bulk connection. The slowest read took 11, 12 and 14 ms in three runs, with at most 162 MiB resident. A connection that turns from small to large replies can still put 256 of them on the shared one.

With one write connection to each shard, a bulk load (20 connections, 256 `SET`s of 4,000 bytes each) took the node's write reserve from everybody. Sessions with over 16 KiB queued now use connections of their own.

| `INCR` beside the bulk load, three alternating runs | p50, ms | p99, ms |
|---|---|---|
| One connection | 241, 295, 239 | 281, 324, 283 |
| Separate bulk connection | 19, 22, 20 | 29, 43, 30 |

## Smaller decisions

- **Held writes of a closed connection are dropped.** go-redis times out after 3 s and resends, so a 10 s election would otherwise apply one `INCR` several times. The age of 250 ms keeps a client working that closes its sending half at once.
- **Cursors stay below 2^53.** The shard's index replaces the first bits of the node's 30-bit fingerprint, which the gateway remembers. If it does not know them, that shard is scanned again from its start.
- **"The same machine" is the kernel's boot ID,** because containers with different addresses freeze together. On loopback all machines do, so the machine's name decides there.
- **A machine's gateway authenticates with the machine's certificate,** because machines hold no secrets. It asks for that by ALPN, so the handshake of other clients is unchanged.

## Cost

Five virtual CPUs of a shared AMD EPYC host, on loopback, with steal times of up to 25%. The gateway had one CPU. The figures are comparisons, not capacities.

With 64 shards and 400 connections without pipelining, one loop saturates at 32,000 to 35,000 reads and 2,800 debits a second. In the first version's profile, 83% of the time was in the kernel and 65% in `sendto`, which includes waking the receiver.
Each request takes two reads and two writes, and 64 shards share few of them. Valkey, with half as many calls, saturated below 80,000 under the same generator. With pipelining the profile is flat: no function of the gateway exceeds 5%.

| Change | Result, three alternating runs |
|---|---|
| A loop that returns 32 events counts as busy | Reads a second at saturation: 28,200, 22,000 and 20,600 before; 31,800, 32,400 and 35,500 after. An earlier series with more steal time showed no clear gain |
| Sleeping until 200 µs after the start of an iteration | At 20,000 reads a second, CPU fell from 87–89% to 81–84%, and p50 rose from 0.8–1.1 to 1.2–1.9 ms. Not kept |
| Several loops, each with its own node connections | Necessary for 85,000 requests a second. Its scaling has not been measured |

The first change corrects a wrong assumption in the event loop: that a busy loop waits often. A saturated one waited 400 times a second, counted as idle, and each event woke the runtime's poller too, with 15,000 context switches a second.

At about 28 µs a request, the main load needs 12 cores in the gateways of such a host. Only fewer system calls change that, as reads from shared memory would.
