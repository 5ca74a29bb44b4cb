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
  That has a price: six redis-py clients that wrote without pause got five retryable errors in 160,000 writes during seven resizes.
- Nodes got no document while slots moved, to spare their CPUs. But commands take the document from nodes, so `status` showed a serving shard as starting. That change is now delivered.
- A move could fill its target up to `memory_limit_mib`, where the target refuses its own debits. It now stops at 90%.
- A review found that a `recover` between an activation and its record leaves the only copy on a shard without recorded slots, which a cancellation would have retired. Retirement now reads the shard's table.
- An independent test found a healthy shard suspended after 2, 4, 3 and 5 shards. The hints of added shards have other indexes than their numbers, so that those of 0.3.0 stay valid.
  The greeting on a new connection still sent the number, so shard 2 received the higher epoch of shard 4. The table now encodes that hint too.

## Pacing does not hold the read p99

Growing from 64 to 80 shards at peak, with 100 million keys and 400 nodes on 32 vCPUs, gave a read p99 of 44 ms instead of 2. The p99 of single seconds was:

| Phase | Read p99, ms |
|---|---|
| Start of 80 processes, and a new document for all nodes (2 s) | 170-180 |
| Wait for the new shards' first election (9 s) | 2.7-3.6 |
| Further documents, and the first 16 snapshots (2 s) | 130-180 |
| Moves and purges (75 s) | 8-100, mostly 10-45 |

No profile was taken. The pacer limits only the chunks: it slows neither snapshots, purges and documents, nor the start of further moves.
It also sees only the time inside a leader, and not the queue before a gateway that lacks a CPU.
