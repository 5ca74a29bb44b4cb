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

## An interval from the queueing delay

The multiples above also delayed writes on an idle disk, and made two sequential writers slower than one. The interval now follows Q, the average latency of an entry minus its recent minimum B.
Q includes every queue for a disk or a CPU on any member, and no propagation delay. Single runs of 2 to 3 s at peak, with shared logs and endpoints:

| Interval | Placement | Entries/s | Debit p50, ms | Debit p99, ms |
|---|---|---|---|---|
| 6 Q x Q / (Q + B) | None | 11,000 | 5.0 | 12.4 |
| 2 ms | None | 15,600 | 4.4 | 12.4 |
| 6 Q x Q / (Q + B) | Home CPUs | 11,200 | 4.8 | 11.8 |
| **Q x Q / 2 B**, at most 40 ms; measured with a further limit of 3 Q | Home CPUs | 17,900 | 2.8 | 8.8 |

On 6 CPUs the same rule settles at about 30 ms. With separate logs, the first row's rule gave 13 and 39 ms, against 17 and 37 before, on different runs; the last was not measured there.

A batch closes at once when it holds as many writes as were recently outstanding together, since sequential writers can add no more. While a batch waits, connections that have carried only writes do not wake the leader.

## A floor for hosts that are busy with reads

Wrong guess: that rule would suit ten times peak. It settles where the CPUs are 87% busy. Debits are then tolerable, but each entry holds the reads of hot keys until two followers have had a CPU.
Three runs of 3 or 4 s each, with reads sent to the leaders:

| Interval | Entries/s | Read p99, ms | Debit p99, ms |
|---|---|---|---|
| a048044: 16 ms | 3,900 | 2.0-3.1 | 26-28 |
| From the queueing delay | 7,400-10,800 | 16-31 | 49-59 |
| 12 ms | 5,100 | 9-34 | 42-48 |
| At least 16 deviations of the confirmation time (one run; at peak it raised the debit p99 to 55 ms) | 4,900 | 8.0 | 48 |
| **A floor of 18 ms**, with a deferral of 100 ms instead of 250 and [longer parking](event-loop-wait.md#a-raw-wait-without-the-monitor-thread) | | 1.8-2.9 | 36-38 |

We found no measured signal that tells this load from peak. So the supervisor of `local` derives a floor from the host's read rate. It is 0 up to peak, and fitted to our generator.
At three times peak it is 4 ms: the read p99 is 2.0 to 2.4 ms and the debit p99 14, where a048044 has 1.2 and 26.

A floor that grows with the square root of the excess load, 8.5 ms at three times peak, was not kept. In one run of 4 s with 1 CPU of steal it gave a read p99 of 2.6 ms and saved 2 cores,
against 2.9 and 4.0 ms for the linear floor before and after it. At six times peak it gave 3.6 against 2.5 and 4.1.
