# Roofline

What one operation must cost on the 32-vCPU machine of [docs/results.md](../docs/results.md), and what it does cost. Counts
come from the code, and unit costs from the named measurements. Hardware counters were not read.

## A read

| Resource | Minimum | Unit cost | At peak | At 10 x peak |
|---|---|---|---|---|
| Table lookup | 2 cache misses: index and record | [0.2-0.4 us](table-against-pebble.md) with skewed keys | 0.1 cores | 1 core |
| Lease check | 2 clock reads for each batch | [0.64 us](event-loop-wait.md) | at most 0.3 cores | shared |
| System calls | Wait, receive and send for each batch | | | shared |
| Wake-up, with those calls and TCP | 1 for each batch | 16 us a read in an I/O skeleton without logic | 6.4 cores | shared |
| Bytes | 36 in, about 20 out | | 22 MB/s | 220 MB/s |
| Syncs, peer messages, allocations | 0 | | | |

A leader gets a read every 160 us at peak, so most reads pay for a wake-up of their own. At ten times peak they share one: the load
grows tenfold and the nodes go from 14.2 cores to 18.8. A profile of the leaders' CPUs at peak shows 26% idle, 11% in
`finish_task_switch`, 7% in `_raw_spin_unlock_irqrestore` (the interrupts that wake another vCPU), and about 3% in our code.

## A write

| Resource | Minimum | At peak |
|---|---|---|
| Apply | 1.2 us on each of 5 replicas | 0.15 cores |
| Syncs, without batching | 3 | 75,000/s, against a [limit](log-write-submission.md) of 12,000-18,000/s |
| Syncs, with an interval of 16 ms | 3 for each entry, and 10/s on 2 deferred followers | 13,300/s, 54 MB/s in 4 KiB blocks |
| CPU for these syncs | about 100 us each | 1.3 cores |

192 prompt logs at 18,000 syncs/s need 11 ms for a round. A write waits for up to one round and then for its own sync, so a p99 of
15 ms is about the limit of this disk; we are at 24, having [traded](write-batching.md) a few milliseconds for CPU. With 16 shards it is 7.3.

## What limits us

| Figure | Skeleton | leasekv | Limit |
|---|---|---|---|
| Read p99 at peak | 1.3 ms | 0.49-0.90 ms | The generator's lag p99 is 0.34-0.58 ms |
| Read p99 at 10 x peak | about 1.5 ms | 1.31-2.59 ms | The generator's lag p99 is 0.78-1.65 ms. Its 8 CPUs are 0.3% idle, and spend 30% in `_raw_spin_unlock_irqrestore` |
| Node cores at peak | 13-14 | 14.2 | Wake-ups. [io_uring](io-uring.md) saves none; [sleeping](cpu-placement.md) saves 2 cores and doubles the median |
| Full restart | | 16-19 s | Restoring 320 tables takes [6 s](key-table.md) of 24 cores; the rest, not profiled, includes reading the files and replaying the logs |

The one design that would remove most wake-ups is fewer processes: 16 shards serve the same peak with 7.8 cores.

## After the savings in each wake-up

[Two savings](event-loop-wait.md#two-savings-in-each-wake-up) brought the nodes to 13.3 cores at peak. At ten times peak the read p99 was
2.43, 2.08 and 1.57 ms at a steal of 0.7, 0.4 and 0; the earlier runs had 2.59, 1.44 and 1.31 at 1.0, 0 and 0. The two commits were not
alternated, so a regression of up to 0.2 ms is not excluded. A first attempt met a host with a steal of 5 to 19; the second began with a
short load and was to be abandoned if its steal exceeded 1.5. Both are in the performance page.

## No regression at ten times peak

We then alternated 1c77f46 and 52c4995 on one host: `benchmarks/measure.py leasekv "--flags=--keys 100000000 --duration 40s" 4000000`,
each run on a new cluster, directly after its bulk load. The rows are in the order of the runs; latencies are in ms.

| Commit | Read p99 | Generator's lag p99 | Write p99 | Node cores | Steal |
|---|---|---|---|---|---|
| 1c77f46 | 2.94 | 1.86 | 27 | 17.4 | 1.3 |
| 52c4995 | 1.98 | 1.23 | 94 | 18.0 | 0.4 |
| 1c77f46 | 41 | 1.47 | 7,012 | 18.1 | 0.2 |
| 52c4995 | 1.52 | 0.95 | 24 | 18.1 | 0.1 |
| 1c77f46 | 1.36 | 0.80 | 39 | 18.9 | 0.1 |
| 52c4995 | 1.46 | 0.90 | 51 | 17.9 | 0.1 |

The ranges overlap, and the p99 follows the steal, not the commit. The third run resembles the stalls that
[snapshot pacing](snapshot-pacing.md) later removed. The fourth had 6 elections, its bulk load included.

The steal falls from run to run, as it did in both earlier series. We had blamed the host's other tenants, but much of it is the
host allocating the guest's memory on first use. `benchmarks/run.sh touch-memory` now pays that cost before the runs.

## Runs of 60 s

Measuring every target for 3 x 60 s, at 2bbb2ba and 1b7021c, showed what runs of 4 s had hidden.

- Write overload caused 3 elections and failed reads in two runs of three; 4 s had caused none. We kept no node logs. A hand-over
  on a slow disk (L8) is our guess, but it does not explain reads that wait 3 s.
- A restart takes 10 to 12 s with up to 5 million request IDs, and 22.6 and 23.7 s with 52 million. 68f37b0 took 19.1 s with as many, in one
  run on another host. We have neither alternated the commits nor profiled the difference.
- Loads that meet the conditions for [shared wake-ups](wake-up-coalescing.md) with time to spare got slower. Read p99 in ms, before and after, on
  different hosts: one shard 0.98 and 1.31; 16 shards 0.44 and 0.86; 4 KiB values 0.56 and 0.83; 10,000 connections at half of peak 0.56 and 0.94.
  The sleep [caused all but the first](wake-up-coalescing.md#the-busiest-leaders-must-not-sleep-alone).

## Figures of 68f37b0 that were not measured again

| Condition | Read p99 in ms, median (worst) |
|---|---|
| Steal of 5 to 19, 100 million keys | 21 (38) at peak; 385 (20,185, with timeouts) at ten times peak. A restart took 33 s |
| A noisy host, peak on one shard | 4.2 (4.8) |
| Steal of 1 to 5.6, peak, 2 million keys | 3.58 (3.65) for leasekv, 5.63 (6.08) for Valkey |

25,000 writes/s of 4 KiB, which is 500 MB/s of log on one disk, failed at commit 12f5f92.
