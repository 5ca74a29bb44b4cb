# Reads that wait for the writes of other keys

## Problem

A write is *pending* for the round trip between its commit and its confirmation, and a lease read of its key must wait for that. With 30 ms between zones,
keys that nobody wrote had a read p99 of 21 ms. There were two causes.

## The set of pending keys

It hashed keys into 4,096 buckets. It now maps the 64-bit hash to the last index, and a queue removes applied entries. More buckets would also have
worked, at 8 MiB for each node and a cache miss for each read.

Five nodes, one-way delays of 15-35 ms, 3,900 debits/s on 50,000 keys, and 8,000 reads of other keys, one at a time:

| | Reads over 15 ms | p99 |
|---|---|---|
| Buckets, five runs | 1.4-1.8% | 18-22 ms |
| Exact, one run on a busy host | 0 | 1.9 ms |

## The order of replies

The Go client and the gateway send all reads of a shard on one connection, so one waiting read delayed all behind it.

| Option | Verdict |
|---|---|
| More connections | Only divides the probability, and 2,000 clients already need 4,000 sockets on a leader |
| Refuse the read, and resend it on a second connection | One more round trip and connection, and a later read of the key can return an older value |
| A tag on every request and reply | Costs every `GET`, to help the few that wait |
| RESP3 push frames | Our client uses RESP2, and the gateway copies replies unparsed |
| **Two markers.** `-DEFERRED` takes the reply's position, and `-RESUMED n` precedes the late reply | Chosen. Reads that do not wait are unchanged |

- **Each key keeps its order.** A read that shares a key with a deferred one is deferred too. If no pending entry affects it, it joins that read's wait.
  The first design resumed all reads in one FIFO, which needs no numbers. But a key that is read often would then stay deferred, behind the waits of other keys, long after its last write.
- **A resumed read returns to the front of the session's queue,** so quotas and output limits apply to it unchanged.
- **Such a connection cannot write.** No rule is then needed for a write behind a deferred read.
- **A deferred read is overdue after 100 ms,** and then goes to a replica. A leader that is cut off answers the other reads from its lease, so nothing else would show that
  this one is stuck. The usual 20 ms would move all reads off a healthy leader with distant followers.
- Only lease reads are deferred. The others wait for the network anyway.

A quarter of the simulator's seeds add an unordered client. Its first check compared replies only with what other clients had seen, and missed the planted defect
`deferred-joins-old-wait` in 3,189 seeds. It now requires every write that was committed at the read's arrival, and found the defect at seed 62.

`CAPTURE` and `VOID` do not name all keys that they write, so their whole slot is pending.

## The published filter

[Shared reads](shared-memory-reads.md) brought the wait back: with zones 30 ms apart, keys that nobody wrote had a p99 of 17 ms on 64 x 5 nodes.
A gateway sees a filter of 1,024 bits instead of the exact set. Each write set one bit, and each read tested one for its key and one for its slot, so 13 pending writes held 2.5% of all reads.

An exact set would need a publication of variable size under the sequence lock. Five bits for each write fit the same 128 bytes, and the slot is now tested only while a write of a whole slot is pending.
On 2 x 5 nodes and two CPUs, three alternating runs had a p99 of 13.7, 11.7 and 19.7 ms before, and 2.0, 2.8 and 3.6 ms after. Without any delay between zones, those runs had 2.0 to 3.1 ms.
A key still waits if a read of another key of its slot does, because a gateway keeps each slot's order.

Wrong guess: the first runs after the change still had 11 to 13 ms. With `GOMAXPROCS=2`, the generator's two pacing goroutines held both processors in `nanosleep`, so its replies were polled only every 10 ms. The runs above used 6.
