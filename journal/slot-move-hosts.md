# Running slot moves on processes

The [state machine](slot-moves.md) could move slots, but no process drove it, no node learned a new owner, and the shard count was part of every data directory.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does the mover run? | On a follower of the source. It filters its own snapshot, so a fifth of the data crosses the network in a growth by a quarter, and no leader writes a snapshot | The target's leader, as first designed, or the reconciler: every machine's certificate would have to read whole snapshots, and all copies would pass through one process in the second case |
| Who activates after the mover has died? | The source's leader, from the target that `Begin` has stored | The reconciler alone: an outage of the configuration group would stop released slots |
| How does the map spread? | Each shard gossips its served slots under its highest move ID | Through the document: it stops with the group, and every node decodes all of it for each move. One version for the whole map: sixteen moves run at once, so maps have no total order |
| Shard numbers | Without gaps, and reused in a higher Raft epoch | Never reused: every list that is indexed by shard would need holes |
| How does a new shard start? | As a new epoch, through one request that only a starting shard accepts. That costs an election timeout | As in `init`, which is immediate. But its terms would start at 1, and lose against the hints and cursors of a retired predecessor |
| `shard_count` in directories and handshakes | Stays the initial count | Dropping the check: a cluster that has never moved a slot has no tables, and still depends on it |
| The latency signal | The leaders' own histograms, which each step's response carries | Probing with reads, whose samples are too few for a p99 within 50 ms |

## What went wrong

- The first redirect for a moved slot left the connection's other writes running. The simulator's check of connection order failed at its first seed, so it now ends them, as a handover does.
  That has a price: six redis-py clients that wrote without pause got 18 errors in 180,555 writes during 13 resizes.
  Their counters had seemed wrong. With the reply of each command checked, none was: 16 pipelines had run in part, and had reported `UNCERTAIN` for the rest.
- The source of a move still leads, so it held the writes behind a redirected one until a gap of 600 ms, as it does for a stock library after a returned leadership. Gateways waited for those replies.
  Without that wait for routers, the longest request of a gateway in five small resizes fell from 618 to 51 ms.
- A plan that followed a retirement or a removal within 2 s gave its new nodes ports that were still bound. The document now lists the removed nodes, and the next plan waits up to 5 s for them.
  Never reusing their ports would have left the documented range, and a wait in the supervisor misses the other supervisors of a host.
- `init` and a full `restore` still refuse a file with `initial_shard_count`. A machine with a file from before the resize would join that incarnation, and divide the slots differently.
  Slot tables in the first snapshots would make that safe, but need a reassignment before any configuration group exists. That was not built.
- Nodes got no document while slots moved, to spare their CPUs. But commands take the document from nodes, so `status` showed a serving shard as starting. That change is now delivered.
- A move could fill its target up to `memory_limit_mib`, where the target refuses its own debits. It now stops at 90%.
- A review found that a `recover` between an activation and its record leaves the only copy on a shard without recorded slots, which a cancellation would have retired. Retirement now reads the shard's table.
- An independent test found a healthy shard suspended after 2, 4, 3 and 5 shards. The hints of added shards have other indexes than their numbers, so that those of 0.3.0 stay valid.
  The greeting on a new connection still sent the number, so shard 2 received the higher epoch of shard 4. The table now encodes that hint too.

## Pacing does not hold the read p99

With 16 moves at a time, growing from 64 to 80 shards at peak, with 100 million keys and 400 nodes on 32 vCPUs, gave a read p99 of 44 ms instead of 2. The p99 of single seconds was:

| Phase | Read p99, ms |
|---|---|
| Start of 80 processes, and a new document for all nodes (2 s) | 170-180 |
| Wait for the new shards' first election (9 s) | 2.7-3.6 |
| Further documents, and the first 16 snapshots (2 s) | 130-180 |
| Moves and purges (75 s) | 8-100, mostly 10-45 |

## What delays the reads

These are single runs of instrumented builds at peak, with 25 million keys, through the gateways. Without a move, the read p99 was 2.5 ms.

| Run | Seconds | Read p99, ms | Pause, median and worst, ms | Followers' cores, of 9 | Steal; generator lag, ms |
|---|---|---|---|---|---|
| 64 to 80 shards, 16 moves at a time | 35, of which 23 moved slots | 42 | 42, 185 | 7.8 | 1.4; 1.1 |
| 80 to 64, 4 at a time | 32 | 6.5 | 10, 57 | 4.5 | 0.4; 0.4 |

A move is limited by its commits, and takes about half a core on all replicas together. Sixteen saturated the followers' CPUs, and gained little time. The pacer saw congestion in 2% of their steps,
because a new target has no reads, and the delay arises before a gateway's loop. The default is now four.

What remains is CPU time that others take from the gateways' loops. At peak, the five busy loops and the leaders beside them use over 90% of their CPUs, and a chunk or a purge step takes 0.4 ms of a leader.
In the loops' iterations above 2 ms, the loop itself ran for a fifth of the time. Each document for all 400 nodes gave a second of 20 to 150 ms.

| Change | Gain by itself |
|---|---|
| The slot map is not rebuilt after each chunk | Leaders built 7,500 maps in a growth instead of 17,100 |
| The map is built from intervals | None under load: still 0.1 ms on a leader, probably for the allocation and cold caches |
| CRC-16 over eight bytes a step | 12 instead of 49 ns for 16 bytes. Its share of the profile of two resizes fell from 31 to 9 core-seconds. The tables take 4 KiB instead of 512 bytes |
| New nodes start 25 ms apart; documents reach the nodes 5 ms apart instead of 1 | Not isolated |
| Prefetching the keys of chunks and purges | 0.41 to 0.42 ms a chunk instead of 0.43, which is noise. Not kept |
| One document for the starts of all new shards | Not kept: while one shard could not start, `status` showed the others as starting too |

The first instrumented run was useless. All processes appended to one trace file, so leaders and gateways waited for its lock behind preempted followers, and reads queued for 22 s.
A wrong guess was that clients see a longer pause than the mover: on an idle cluster, the longest read of a moving key took 5 to 11 ms, against a pause of 4 to 8.

## The result at full size

One run each, at peak with 100 million keys, and four moves at a time. No request failed.

| Run | Seconds | Read p99, ms | Pause, median and worst, ms | Write p99 and longest write, ms | Steal; generator lag, ms |
|---|---|---|---|---|---|
| 64 to 80 shards, gateways | 136 | 4.5 | 11, 47 | 19, 140 | 0.8; 0.7 |
| 80 to 64, Go client | 94 | 2.2 | 7, 44 | 10, 2,202 | 0.3; 0.3 |

So a shrink takes about as long as a growth, and the earlier one, which a limit of 215 s for both had cut off, need not have been stuck.
The growth misses 2 minutes by its first 14 s, in which the new shards start and wait for one election timeout. Five moves at a time would probably meet it, and were not measured.
The gateways miss 2 ms also without a move: single seconds had 2 to 3 ms before the first one, and mostly 3 to 5 ms afterwards. The start of the new shards gave one second of 74 ms.

**Writes stall in a shrink, and the cause is open.** In a third of its seconds, the longest write took 1.4 to 2.2 s, while reads and the median write were unaffected. With 25 million keys and gateways, the longest took 0.7 and 1.0 s.
No growth had such a stall, and neither had shrinks to 4 and 8 shards of the same size on four CPUs. The trace showed no late redirect of a write, and did not separate slow commits from those of the preload.
The candidates are the admission of a large target, which an overdue snapshot or a lagging apply closes, and the followers' own syncs after they have left their grants.
