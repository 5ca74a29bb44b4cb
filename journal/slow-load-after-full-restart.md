# Reads resume late after all nodes restart

Found by `leasekv chaos random --shards 64 --profile fast --seed 5` and reproduced by `kill-all`, at peak load on a
32-core machine that also ran other work.

Once all 320 killed processes were running again, shards answered no read for a further 3 to 6 s, against P5's limit of
2 s with E = 1 s. No answer was wrong. Smaller clusters passed with the same profile.

The logs of one shard show the crash release at once and the first campaign 6 s later. A node campaigns only after it has
loaded its data. During that time `vmstat` showed 400 to 850 runnable tasks with 30 to 40% of the CPUs idle, and 4.3 GB
read from the disk. The CPU placement confined every node that was not a leader, and so all 320, to the 8 CPUs of the
followers.

The checker counts loading against P5: an outage ends when the processes respond, not when they have loaded.

## Where the time went

After the [placement](cpu-placement.md) was fixed, `kill-all` still violated P5. Sampling `/sys/block/vda/stat` and `perf` showed two limits in series:

- **The disk** delivered about 2 GB/s with a full queue. A node with 4 MB of state read 8 to 13 MB. Segments doubled to 8 MiB whatever
  the data, so up to 16 MiB were blank, and no snapshot was taken before 32 MiB of log, in which a batch of six debits fills 4 KiB.
- **The CPUs.** Loading took 25 CPU-seconds for 50 million keys, 500 ns each, mostly for cache misses and splits in the index.
  With 100 million keys the disk was nearly idle for the last third of the restart.

The syncs at start did not matter: the disk was limited by bandwidth.

## Changes

`leasekv chaos kill-all --shards 64 --profile fast` on an otherwise idle 32-vCPU machine: three runs of two restarts each, the variants
in turn. Each row includes those above it. Times are seconds until the last shard has elected a leader, as median (worst).

| Variant | From the first node's start | From the last node's start | P5 holds |
|---|---|---|---|
| Before (b696f67) | 3.49 (3.80) | 2.71 (3.00) | 0 of 3 |
| Segments of an eighth of the data (a0b50f9) | 2.66 (3.06) | 1.60 (2.14) | 2 of 3 |
| Snapshots from 2 MiB of log (7ff277a) | 2.37 (2.85) | 1.49 (1.79) | 3 of 3 |
| [Paced snapshots](snapshot-pacing.md), and prefetch in `MSET` (21f66b8) | 2.46 (2.85) | 1.66 (1.91) | 3 of 3 |
| [Indexes built in one pass](key-table.md#building-the-index-of-a-snapshot) (a015b57) | 2.27 (2.50) | 1.47 (1.76) | 3 of 3 |

The fourth row is within the noise; pacing lengthens the log by up to a quarter of a snapshot. `full-restart` went from 3.17 (4.06)
and 2.02 (2.50) s, with P5 holding in 1 run of 3, to 2.25 (2.27) and 0.95 (1.03) s and 3 of 3.

No format changed, and a start still verifies every sector. Segment sizes are powers of two: with multiples of 256 KiB the spares
of a steady load did not converge, and `TestSteadyStateRecyclesSegments` found zero-filling in the fourth cycle.

## Rejected without being built

| Option | Reason |
|---|---|
| Stop reading at the first blank block | A batch beyond a hole is the evidence that the hole is damage |
| A bound on the written range in the manifest | The same syncs as a small segment, and a new format |
| Load a majority first | The restart check waits up to E for all voters, so the election would be no sooner |
| Read through the page cache | The cache can hold data that a failed sync lost |
| Compress snapshots | A new format, and the bench's keys would overstate the gain |

## What remains

The margin is 0.25 to 0.5 s, and other work on the machine removes it. Loading is proportional to the data, request IDs included, so 320
nodes on one disk exceed 2 s from somewhat more than 10 million keys. The first start after an upgrade still reads the old, long log.

This is an open known issue: no node can answer before it has read its data. `TestKnownIssueFullRestartExceedsTwoElectionTimeouts` shows it in the simulator, with disks that read 250 KB/s.
With 6 MiB of values a majority has loaded after 5.40 election timeouts, and a lease begins after 5.46. With 64 KiB it begins after 0.16.
