# Where membership lives, and how a change reaches everyone

## Problem

The Raft core could change its voters, but everything around it read a fixed cluster file: peer links, the hint
overlay, the slot map, the supervisors and the commands. A change has to reach all of them while machines are down,
and must survive the death of the command that drives it.

## Getting the change to the machines

Three designs were compared on paper; only the last was built.

| Design | Why not |
|---|---|
| The operator edits the file and copies it everywhere | One copy per machine and change; a missed machine silently lacks nodes; the file and the log can disagree |
| The command pushes the file to a port of each supervisor | A machine that is down misses the push, so a pull is needed anyway; one more port that accepts changes |
| **Nodes spread layouts, and supervisors poll a node** | Costs two small requests a second per machine, and up to 500 ms per new node |

The whole layout is in `Member.Location`, so the core, the snapshots and the disk format needed no change. Layouts
travel in a second instance of the hint gossip, with the revision in place of the term, which reuses its echo and retry.

## Decisions

- **A revision counter, not the log index.** A snapshot forgets the index of its membership entry, so every restart
  would have announced a "new" layout. The counter also gives the leader a compare-and-set: a repeated request is
  harmless, and of two concurrent commands one fails.
- **Only committed layouts from a log are published**, never those of a file. A node concludes that it was removed from a
  newer layout without it, so a mistyped revision in one file could otherwise stop a shard.
- **Unknown nodes of the cluster may connect.** A follower that was down for two changes may know no present member. If
  it refused them, nothing could ever update it. The core already tolerates messages from non-members.
- **The intent is in the log.** A learner names the node that it replaces. A plan file on the operator's host was the
  alternative, and would be lost with that host. The rest of a `grow` is simply planned again; a test interrupts it at
  random steps and gets the same spread.
- **IDs.** "Highest ID plus one" reuses the ID of a cancelled learner, whose directory still exists. Each layout keeps
  a high-water mark, and each shard draws from its own residue class so that concurrent commands cannot collide.
- **One node per machine and shard, also during a change.** It is stricter than "no majority on one machine", and keeps
  the file's rule. Renewing a node in place needs no membership change, since an empty directory recovers.

## What failed

- The first end-to-end test replaced all three machines within 5 s. The busy client followed by redirects, but an idle
  one had only dead addresses afterwards: it refreshed its map only while requests waited. It now also refreshes when a
  connection is lost, and every 10 s.
- Promotion first waited only for the learner's log. A node that has synced a backlog and not applied it can receive
  the leadership in the next step, and would then delay reads. Found by reading, not in a run; the command now waits
  twice for the applied index.
- Every node adopts every change on its event loop, and growing 64 shards makes 480 of them. Rebuilding the whole address
  directory made that 250-300 us and 130 KB each time; rebuilding only the changed shard makes it 39-45 us and 45 KB. The
  leader's validation parsed the whole cluster file, in 1.7-2.0 ms; a file of one shard takes 76-81 us. (Three
  microbenchmark runs each, 320 nodes, on a busy host.)

## Two changes within one lease

The scenario `two-changes` rests a lease on three of five nodes, adds two voters, and cuts the three from the other
four. The dangerous schedule cannot be built, because a learner acknowledges no entry without promising. The run confirms
it: the old leaders answered none of 579 probes after their leases, and no serving intervals overlapped.

## Measurements at commit b5a1484

From `leasekv chaos SCENARIO` with the default timing and the Go client, on one 32-vCPU virtual machine that was busy
with other work, one run each. The gaps are those of the background load.

| Scenario | Cluster | Load (reads/s + writes/s) | Duration | Failed requests | Longest read gap |
|---|---|---|---|---|---|
| `rolling-restart` | 16 x 5, 1 million keys | 100,000 + 6,250 | 20 s | 0 | 29 ms |
| `rolling-restart` | 2 x 5, 3.1 million keys | 12,500 + 780 | 12 s | 0 | 13 ms |
| `grow`, 5 to 10 machines | 2 x 5, 3.1 million keys | 12,500 + 780 | 5.7 s | 0 | 12 ms |
