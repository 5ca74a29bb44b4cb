# Pacing snapshots

## Problem

Directly after 100 million keys were written to 64 x 5 nodes on one disk, one run had a read p99 of 8.7 ms and a write p99 of 2.6 s.
We suspected snapshots, the discards of deleted files, or writeback.

## Cause

We sampled `/sys/block/vda/stat` every 4 s during that load (0461715, one run):

| Phase | Written, MB/s | Mean write, ms | Mean flush, ms | Discarded, MB/s |
|---|---|---|---|---|
| First 36 s | 370-990 | Under 1 | 0.2 | 0-1 |
| Next 28 s | 480-740 | 19-75 | 1.2-9.1 | 0-100 |
| Last 8 s, into the measured load | 920 | 1-2 | 0.2-0.7 | 130-260 |
| Peak load afterwards | 125 | 1 | 0.4 | 0 |

- Discards are not the cause: the queue grew while there were none. All I/O is direct, so the guest has no writeback.
- This virtual disk has phases in which it takes only about 500 MB/s. We do not know why; they began after 24 and 34 GB in two runs.
- Every node reached its first threshold, 32 to 48 MiB, late in the load, and then wrote as fast as the disk allowed. That is 10 GB or more
  at once, and it outlasted the load. If a slow phase does too, log writes queue behind it. In this run the phase ended first and the
  write p99 was 27 ms. In two of the three runs below it did not, and the miss was reproduced.

## Options

| Option | Verdict |
|---|---|
| A limit on concurrent snapshots for the host | Not built: it needs a lock shared between processes, which a paused node would hold |
| I/O priorities | Not built: the device queue is as deep as the scheduler's, so little is left to reorder |
| A pause in proportion to the last write's latency | Not built: 320 writers still saturate the disk, and the log has no bound |
| A fixed rate | Not built: too fast for 320 nodes or too slow for one busy node |
| 4 bytes of snapshot for each byte of log, plus 256 KiB/s | Chosen. Snapshot traffic falls when the load does, and the log grows by at most a quarter of the snapshot meanwhile |

A snapshot that a follower, a backup or a new epoch waits for is not paced. A log beyond the highest threshold counts as growth, because
each restart abandons the snapshot in progress (`TestRestartsDoNotPreventCompaction`).

## Result

`benchmarks/measure.py leasekv "--flags=--keys 100000000 --duration 8s --warm-up 1s" 400000 restart`, three alternating runs on an
otherwise idle 32-vCPU machine. *After* includes the [changes for loading](slow-load-after-full-restart.md); pacing was not timed alone.

| | Before (b696f67) | After (a015b57) |
|---|---|---|
| Read p99 directly after the bulk load, ms | 0.60, 50, 11 | 0.67, 0.50, 0.54 |
| Write p99, ms | 56, 1,393, 2,359 | 25, 24, 24 |
| Node cores | 14.3, 15.5, 15.9 | 13.9, 13.6, 13.7 |
| Full restart, s | 13.7, 14.7, 13.9 | 13.2, 10.9, 11.8 |
| Leader changes, bulk load included | 0, 0, 0 | **38, 0, 22** |

The leader changes are a cost. No request of the measured load failed, and no answer was wrong. Those two runs had a mean write time
of 80 ms or more during the bulk load.

We then timed each batch and each preparation of a segment during the same load, at ad9efc0. On a fast disk, one batch took over 2 s.
Beside four `dd` writers, with a mean write time of 22 to 49 ms, 41 did, and none caused a leader change. A sample of 25 had waited 1.7 to 3.2 s
for the next segment, and 0.1 to 0.6 s for their own write. The wait was mostly the four syncs that list a segment, not its zeros. They begin at two
thirds of the active segment, so smaller segments leave them less time. A slower disk would take the wait to the 4 s at which a leader hands
over (L8); we did not see that step itself.

Larger segments during a bulk load would bring back the blank space that slowed a restart. [Concurrent syncs](segment-listing.md)
later shortened the wait by about a third.

## Disk use

One shard under 8,000 writes/s of 4 KiB for 24 s, sampled every 2 s: a snapshot of 4 MB gave a directory of 56 MiB, and one of 86 MB at most 334 MiB.
