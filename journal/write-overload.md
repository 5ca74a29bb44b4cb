# Write overload

## Problem

With 4 million debits a second offered to 64 x 5 nodes for 60 s, two of three runs had 3 elections, and 1.3% of their reads timed out after 3 s.
In the next 10 s of peak load, the write p99 was 207 to 283 ms and the nodes used 18.5 cores. We suspected the handover from a stalled disk,
snapshots for lagging followers, and the zeros of new segments. The first guess was right, but explained only the elections.

## Causes

The evidence comes from single runs on a busy 32-vCPU machine, with temporary log lines. Some had 4 to 16
`dd if=/dev/zero bs=16M oflag=direct` writers on the same disk.

| Finding | Evidence |
|---|---|
| **Followers accumulate unapplied entries without limit.** They acknowledge an entry when it is synced, and 256 of them share 8 CPUs | Several seconds after the load fell, most followers had 440 to 970 of 3,200 entries unapplied. Their CPUs were 100% busy, in the key table. The disk's mean write took 0.1 to 0.4 ms while the write p99 was 225 ms |
| **A new leader applied that backlog at 16 KiB an iteration**, and waiting clients made each iteration last 30 ms | After a `leasekv transfer` 40 s into the load, the successor had committed its first entry within 1.2 s. It applied its 1,938 entries, 31 MB, at about 35 a second, and served after 56 s. One such shard is 1.6% of the reads |
| **Every election was a handover from a slow disk.** The 4 s covered a whole log write, including its wait for a segment | Beside 8 writers, 10 handovers in 50 s. In another run, batches waited up to 6.4 s for a segment and then about 0.6 s for their own write. A listing is several operations in series, and may follow an unlisting |
| **One operation can exceed 4 s on a working disk** | Beside 16 writers, a batch of 20 KiB took 5.1 s. When a leader decided to hand over, its followers were syncing every 0.8 to 2.5 s |

An election on such disks took 1.0 to 2.9 s, because each vote needs a sync. No node installed a snapshot in these runs.

## Options

| Option | Verdict |
|---|---|
| Followers withhold acknowledgements while they have a backlog | Not built. Writes would time out as `UNCERTAIN` instead of being refused. Slow followers would lag in the log, and need a snapshot from a successor |
| Refuse writes by the age of the oldest entry that a majority has not applied | Not built. That age includes the commit latency and up to two heartbeat intervals, so a slow disk would cause refusals of a single pipeline |
| **Refuse writes while a majority has not applied what a heartbeat announced 200 ms earlier**, and 256 KiB are unapplied | Chosen (`raft/apply_lag.go`). Responses already carry the applied index. The delay is measured between two rounds, so it excludes the round trip |
| The same for every follower | Not built: one slow machine would limit the shard |
| **A follower applies at once whatever exceeds 4 MiB** | Chosen. It bounds the memory and the takeover time of a slow minority |
| A new leader applies its whole backlog directly after the election | Failed. The step kept the node from moving to the leaders' CPUs, and 2.3 MB took 2.5 s |
| **It does so once its first entry is committed** | Chosen |
| Larger writes of zeros | Not built. In a sample of 30 slow listings, the zeros took a median of 0.2 s and the rest 1.8 s |
| **The stall limit counts from the last completed operation** that the write waited for | Chosen. Once the batch itself is being written, no other operation counts |
| A stall limit above 5 s for every disk | Not built: it would delay the handover from a failed disk to healthy ones |
| **A limit of 10 s while the followers sync slowly too** | Chosen. They commit without the leader's disk meanwhile. The limits of a leader that does not serve yet, or that owes a snapshot, are unchanged |

## Result

An otherwise idle 32-vCPU machine, three alternating runs: peak and ten times peak for 3 s each, the overload for 40 s, then peak in steps of 2 s.
The steps begin after the generator has read its keys back. *After* is the first commit of this work, which lacks the limit of 10 s and has the failed
variant of the takeover. Its changes were not timed one by one. Times are in ms.

| | Before (be871dc) | After |
|---|---|---|
| Peak: read p99; write p99 | 2.05 (steal 3.1), 0.66, 0.76; 27, 24, 18 | 0.58, 0.55, 0.52; 21, 21, 19 |
| Ten times peak: read p99; write p99 | 4.16 (steal 4.3), 1.38, 1.34; 34, 26, 26 | 1.31, 1.39, 1.36; 26, 26, 24 |
| Reads that timed out | 0, 202,871, 0 | 0, 0, 0 |
| Elections | 0, 16, 0 | **0, 3, 11** |
| Write p99 of the first step afterwards | 197, 25, 190 | 29, 28, 27 |
| First step with a write p99 below 40 | After the fourth, first, third | First, first, first |
| Debits applied by the leaders, millions a second | 1.85, 1.87, 1.66 | **1.32, 1.25, 1.34** |
| Read p99 in the overload | 28, 3,015, 11 | 47, 37, 70 |
| Refusal p50; p99 | 9.1, 8.1, 3.7; 244, 266, 137 | 4.5, 4.1, 5.0; **639, 672, 672** |
| Largest node, MiB | 131, 128, 126 | 146, 136, 149 |

The earlier rate included writes that the followers had not applied. Their CPUs are still 100% busy, so the new rate is the sustainable one.
The generator now receives about three times as many refusals. Their p99 is [that of the accepted writes before them](#slow-refusals).

That comparison kept no logs, so the cause of its 14 elections is not known. The limit of 10 s was added on the evidence of the run with 16 writers. Six further
runs of 48 s on another host, three with that limit and three without, had no election and no failed read, so they do not show its gain.
That host withheld up to 7 vCPUs. Single operations took up to 5.4 s there although the disk's mean write took at most 36 ms.

With a saturated disk the elections are reproducible. These runs of the final code had 8 writers beside them, on the busy machine, so their times are only indicative:

| | Before (be871dc) | After |
|---|---|---|
| Bulk load of 2 million keys, three alternating runs: elections | 8, 9, 7 | 0, 0, 0 |
| Its duration, s. The writers stopped at 25 s | 25, 25, 25 | 17, 17, 25 |
| Overload for 50 s, one run: elections; snapshots installed | 28; 8 | 0; 0 |
| Reads that timed out; longest read gap, s | 1,009,193; 23 | 0; 0.43 |

Transfers of 8 shards during the overload, one run each on the busy machine:

| Variant | Transfer after | `leasekv transfer` took | Reads that timed out |
|---|---|---|---|
| Before | 40 s | Over its timeout of 30 s | 636,478 |
| Whole backlog directly after the election | 17 s | 3.6 s | 1,397 |
| Whole backlog after the first commit | 12 s | 2.2 s | 0 |

`replica/overload_test.go` and `l8_progress.txt` reproduce the causes in simulated time. Simulator seeds 9,100,001 to 9,120,000 had no violation.

## Slow refusals

Replies on a connection are in order, so a refusal waits for the commit of the accepted writes before it. To separate that wait from the
node's own time, 32 probe connections each sent one debit at a time, 30 ms apart, for 9 s of a 16 s overload. Commit cfb3e78, one run a row; p50 and p99 in ms.

| Pipeline depth of the overload | Its refusals | The probes' refusals | The probes' accepted debits | Read p99 | Applied, millions a second |
|---|---|---|---|---|---|
| 4,096 | 3.1, 827 | 0.3, 8.5 | 290, 825 | 36 | 1.07 |
| 4,096 | 2.7, 664 | 0.3, 11 | 270, 564 | 20 | 1.12 |
| 256 | 3.8, 12 | 0.3, 7.3 | 121, 393 | 6.8 | 1.00 |
| 16 | None | None | 18, 44 | 4.7 | 0.52 |

The node refuses within 11 ms at p99. The slow refusals of a deep pipeline take as long as an accepted write. Only a shorter commit queue would
shorten them, at the cost of refusing bursts that the shard can apply, so nothing was changed.

## What remains

- A disk that completes no operation of the leader for 4 s, while a majority of followers syncs promptly, still causes a handover, whatever the reason.
- A handover during an overload interrupts reads for up to 2 s, because the voters wait for CPUs.
- On a saturated disk a bulk load can almost stop, as it could before. One of 2 million keys ended only when the 8 writers did, after 50 s. Admission explains that: once a commit takes longer than its target, the window stays near 64 KiB.
  With 1, 100 and 400 ms added to each disk operation, one shard took about 290,000, 5,800 and 740 values of 100 bytes a second, without an error. A larger window would let writes end `UNCERTAIN`, so it was not changed.
- The load of 100 million keys, which once had 3 elections, was not repeated.

The slow bulk load breaks no promise: [a slow shard answers late](../docs/commands.md#overload), and debits continue. Four connections sent pipelines of 2,000 values of 100 bytes to three nodes for 12 s.
With 100 and 400 ms added to each disk operation, all 94,000 and 18,000 succeeded. Every read and debit beside them succeeded, the debits within 0.25 and 0.8 s, and the pipelines ended within 0.4 s of the fault's end.
