# Write batching

## Problem

320 logs share a disk that completes [12,000 to 18,000 syncs/s](log-write-submission.md). Syncing as often as possible keeps its
queue full: writes took 25 ms at the median and 44 ms at p99.

## Options

Single runs of 5 s at peak, 2 million keys. *Deferral* is how long the leader batches entries for the followers that the quorum
does not need. *Interval* is the least time between two entries.

| Deferral | Interval | Write p50, ms | Write p99, ms |
|---|---|---|---|
| None | 4 ms | 25 | 44 |
| 25 ms | 4 ms | 16 | 46 |
| 50 ms | 4 ms | 15 | 26 |
| 100 ms | 4 ms | 14 | 29 |
| 100 ms | 0 | 13 | 27 |
| 100 ms | 8 ms | 10 | 35 |
| 100 ms | 12 ms | 9 | 18 |

Waiting longer made writes faster, because the disk left saturation. The last row also cut the followers from 3.3 cores to 2.3.
A fixed interval would slow a fast disk, so it became three times the commit latency, at most 12 ms.

The nodes then used 14.1 to 14.7 cores, against a target of 14. Later runs, on a host that withheld some vCPUs (steal):

| Interval | Steal | Node cores | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| 3 x commit latency, at most 12 ms | 0.5 | 14.1 | 9 | 37 |
| 6 x commit latency, at most 18 ms | 0.8 | 13.3 | 13 | 39 |
| 3 x commit latency, at most 12 ms | 2.3 | 14.0 | 11 | 24 |
| The same or 6 x the local sync time, at most 16 ms | 2.5 | 13.4 | 14 | 26 |

## Choice

A deferral of 100 ms, and the last row. A larger multiple of the commit latency would also multiply a network round trip; the
local sync time is large only on a busy disk. The gain is about 0.6 cores
for 2 to 3 ms of write latency, and runs of 60 s with 100 million keys still use 14.2 cores. A lone writer never waits.

## On separate machines

There the commit latency is mostly the round trip, since a sync took 0.5 ms, so `commitLatencyFactor` sets the interval. One pair of runs on 5 servers at
25,000 reads/s suggested that a factor of 1 would meet the write target of 10 ms. Six alternating runs of each did not confirm it:

| Factor | Write p99, ms: median (range) | As a multiple of the `PING` p99 |
|---|---|---|
| 3 | 17 (15 to 30) | 2.8 |
| 1 | 17 (14 to 51) | 2.2 |

The factor stays at 3.

## Writes wait in their socket

A write that only joins the open batch woke the leader and caused a pass of the replica. Connections with 64 writes and no read now move to a second epoll set, which one
system call mutes until the batch is due. [The gain](cost-of-fixes.md#cheap-forms) is about a fifth of the read p99 at peak. Three rules differ from the version in 8973abf, to bound the cost elsewhere:

- One read excludes a connection permanently, so a pooled connection is delayed at most once, by at most the batch interval.
- Muting needs an open batch, so a lone writer is never delayed. That costs one more wake-up for each entry.
- A batch that is half full, or input that fills a read, prevents it. Otherwise a connection could send only 32 KiB in each interval.
