# Spreading leader hints

## Problem

Any node must serve the whole slot map, so each leader change has to reach 320 to 1,280 nodes within a second, also with a
machine down. Idle nodes must stay idle, because wake-ups are the main cost of a node.

## Options

Only the last was built; the figures of the others are arithmetic.

| Option | Why not |
|---|---|
| Full mesh, as in Redis Cluster | 51,040 connections at 320 nodes and 818,560 at 1,280 |
| Periodic gossip with random peers | About 9 rounds at 320 nodes, so 10 rounds a second: 3,200 messages a second when nothing changes |
| A spanning tree | One message per node, but a machine failure, which causes most leader changes, splits it |
| Flooding over a fixed overlay | **Chosen** |

## Design

A node uses the links within its shard, which exist anyway, and at most four more: a ring between equal replicas of adjacent
shards, and de Bruijn chords. With five replicas the ring stays connected with any two machines down, and the chords keep the
diameter logarithmic. The overlay is a function of the cluster file, so no discovery is needed.

A node sends each new hint once on every link, at once if it has been silent for 50 ms and otherwise coalesced. Plain flooding
loses a hint for good when a link drops frames without reconnecting, and periodic repair is idle traffic. So a hint is also
sent back on the link where it arrived, which acknowledges it; without that echo it is resent every 400 ms. That costs
exactly two messages per link. A new connection exchanges whole tables, which covers restarts.

Only the winner of a term publishes it. The highest term wins, so a wrong hint would last for its whole term, and one source
is easier to trust than five.

## Measurements

Simulated with a 2 ms one-way delay (`go test -v ./internal/node/hints`). "Every shard" changes four leaders every 2 ms, and is
timed from the last change.

| Cluster | One change | Every shard |
|---|---|---|
| 16 x 5 | 10 ms, 620 messages | 188 ms, 1,953 messages |
| 64 x 5 | 12 ms, 2,540 | 216 ms, 11,995 |
| 64 x 5, one machine down | 14 ms, 2,033 | 262 ms, 9,854 |
| 64 x 5, two machines down | 16 ms, 1,525 | 312 ms, 8,549 |
| 256 x 5 | 16 ms, 10,220 | 314 ms, 77,817 |
| 256 x 5, one machine down | 18 ms, 8,177 | 314 ms, 63,945 |

On 320 real processes on one busy 32-vCPU machine, from the transfer request until every node redirects to the new leader,
polled every 5 ms, 15 transfers each. An earlier run, in which followers also published their leader, had the same message
counts and a worst time of 64 ms.

| State | Median | Worst | Messages per change |
|---|---|---|---|
| All nodes running | 13 ms | 15 ms | 2,540 |
| One machine down | 14 ms | 20 ms | 1,678 |

The idle cluster sent no hint in 2 s.

## The hint of a stopped history

A [rolled-back minority](conflicting-histories.md) elects a leader thousands of terms above the intact majority, which does not adopt that term. Its hint outlived its stop and even its wiped directory:
every node redirected to it, and `redis-cli -c` got `CLUSTERDOWN` from a serving shard. Now a leader that holds a lease outbids a hint that names another node, by one. A deposed leader holds none.
Raising the real term instead would depose the intact leader, and would let gossip act on Raft. The price: until the cluster restarts or the term catches up, that shard's new leaders publish up to 200 ms later.

## Open point

Hints are ordered by term alone. That holds after a restore too, because the epoch is the high digits of the term (see shard-epochs.md).
Until then a stale hint costs one more redirect.
