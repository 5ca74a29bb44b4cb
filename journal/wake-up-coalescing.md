# Sharing a leader's wake-ups

## Problem

With 10,000 connections at peak, the read p99 was 524 ms. At ten times peak it was 1.5 to 2.4 ms, and two thirds of that was the
generator's lag. In both cases the generator's 8 CPUs were never idle, while the leaders' 16 were idle for over a fifth of the time.

A profile of the generator's CPUs showed why. On loopback the sender wakes the receiver, and waking a halted vCPU takes an
inter-processor interrupt. `sock_def_readable` had 23% of the samples at ten times peak, and 14% with 10,000 connections.
A leader that answers quickly is asleep again before the next request, so its speed costs the client CPU time.

## Options

All runs: 64 x 5 nodes on an otherwise idle 32-vCPU machine, 2 million keys, 4 s, three alternating runs. Cells are read p99 in ms.

| Change, each by itself | 10 x peak | Its generator lag p99 | Its node cores | 10,000 connections at peak |
|---|---|---|---|---|
| None (52c4995; the first run had a steal of 1.1) | 2.56, 1.90, 1.50 | 1.79, 1.23, 0.94 | 17.0-18.0 | 713, 410, 664 |
| Smaller tables for key names in the generator; kept in the rows below | 1.94, 1.60, 1.66 | 1.06, 0.90, 0.95 | 17.2-18.0 | 639, 541, 422 |
| Reno instead of the kernel's default, BBR | 1.89, 1.42, 1.50 | 1.10, 0.87, 0.87 | 17.7-18.1 | 496, 150, 94 |
| A leader serves clients at most every 150 us | 1.46, 1.58, 2.14 | 0.44, 0.47, 0.44 | 18.3-19.2 | 2.56, 25, 2.27 |
| Every 400 us | 1.44, 1.34, 1.33 | 0.50, 0.43, 0.40 | 16.2-16.4 | 2.56, 1.90, 1.92 |

The leader sleeps for the rest of the period, outside `epoll`, so that input wakes nobody. The first two changes are within the noise at
ten times peak; Reno helps only with many connections. It is set on loopback sockets alone.

Wrong guess: the sleep would add as much latency as it saves. [An earlier trial](cpu-placement.md) had rejected it, but only at peak with
pipelining, where the generator has time to spare. A second series, with Reno and the conditions below:

| Period | Peak | 10 x peak | Its node cores | 10,000 connections: half of peak | Peak |
|---|---|---|---|---|---|
| None (two runs; the third had a steal of 3 to 8) | 0.55, 0.57 | 1.41, 1.63 | 17.8, 18.3 | 0.68, 0.79 | |
| 400 us | 0.54, 0.70, 0.52 | 1.34, 1.39, 1.22 | 16.6 | 0.88, 0.78, 0.78 | 199, 3.07, 1.47 |
| **600 us** | | 1.31, 1.38, 1.42 | 14.3-15.1 | | 1.50, 1.50, 1.87 |
| 400 us at any request rate | 0.83, 0.90, 0.76 | | | | |

At peak the sleep doubles the median, from 0.19 to 0.40 ms, and saves 1 to 2 cores. The p99 comes first, so it stays off there.

## When to sleep: the first policy

A client that awaits each reply would fall to one request a period. A node cannot tell it from an open loop by its input, and a probe of
its own throughput fails when the client's requests go to all shards. So the sleep needed all of these, checked every 100 ms:

- The supervisor has placed the nodes by role: they outnumber the CPUs, of which there are at least 12.
- The host has at least half as many runnable threads as the nodes have CPUs. One busy client does not reach that.
- The leader answers 36,000 requests/s, or 4,000 with at least 64 connections. The busiest shard has about 32,000 at peak.

An iteration that leaves input in a socket, or that has a deadline, does not sleep beyond it.

## Cost

`redis-benchmark` is a closed loop. Thousands of `GET`s a second, e8148ec against 5582645, which also has the
[budgets for bulk work](bulk-work.md); three alternating runs on a host that withheld 1 to 6 vCPUs:

| Flags | Before | After |
|---|---|---|
| One shard, `-c 1` | 9.6, 8.6, 8.4 | 8.4, 7.8, 8.3 |
| One shard, `-c 100` | 67, 57, 66 | 70, 51, 66 |
| One shard, `-c 1 -P 16` | 137, 136, 126 | 136, 130, 129 |
| `--cluster -c 256` | 325, 302, 307 | 301, 302, 328 |
| `--cluster -c 64 -P 16` | 2,849, 2,648, 2,839 | **2,210, 2,093, 2,339** |
| `--cluster -c 256 -P 16` | 4,487, 3,738, 4,492 | 4,253, 4,190, 4,497 |

A closed loop that saturates the host with few requests in flight loses a fifth: it settles at the threshold rate. On that host the gain
shrank too. At a steal of 6, 10,000 connections gave 63 and 74 ms, against 266; ten times peak missed 2 ms with and without the sleep.

## The busiest leaders must not sleep alone

Several loads with time to spare [got slower](roofline.md#runs-of-60-s). To isolate the cause, a patch switched the policy of a running cluster and counted
the sleeping leaders. Two runs of 2 s, read p99 in ms, with the steal in parentheses if above 0.5. Rates are reads/s, with 1/16 as many debits.

| Load | No sleep | First policy | Its sleeping leaders | 300 us on all leaders |
|---|---|---|---|---|
| 4 KiB values | 1.46 (1.6), 0.65 | 2.75 (2.3), 0.88 | 1 | 1.17 (0.6), 0.90 |
| 16 shards at peak | 0.53, 0.53 | 0.86, 0.86 | 1 | 0.68, 0.68 |
| Peak on one shard | 1.06, 1.09 | 1.00, 1.09 | 0 | 1.12, 1.25 |
| Peak | 0.70, 0.56 | 0.61, 0.54 | 0 | 0.98, 0.83 |
| 1,200,000 | 1.23, 0.98 | 1.25, 1.20 | 5 | 1.01, 0.91 |
| 2,400,000 | 1.20, 1.14 | 1.49, 1.47 | 17 | 1.12, 1.07 |
| 4,000,000 | 1.86, 1.66 | 1.49, 1.54 | 64 | 1.79, 1.39 |
| 10,000 connections, 200,000 | 0.90, 0.78 | 1.26 (0.6), 1.04 | 8 | 1.92 (1.5), 1.52 (0.6) |
| The same, 300,000 | 21, 20 | 1.70, 2.03 | 30 | 1.65, 1.20 |
| The same, 400,000 | 336, 319 (0.7) | 1.95, 1.79 | 64 | 1.70, 2.21 |
| `--cluster -c 64 -P 16`, million `GET`s/s | 2.55, 2.54 | 2.12, 2.13 | 35-38 | 2.30, 2.29 |

Under a skewed load the busiest leader crosses its threshold first. It has over 1% of the reads, so its period sets the p99, while the other 63 still
cost the client as many wake-ups as before. Wrong guess: the rise on one shard, from 0.98 to 1.31 ms, is not the sleep, which never starts there.

We looked for a kernel signal of contention, so that all leaders would decide alike. None separates peak, where the sleep costs 0.3 ms, from
10,000 connections at 300,000 reads/s, where it saves 18 ms. Both without the sleep:

| Signal | Peak | 10,000 connections, 300,000 |
|---|---|---|
| Runnable threads, median | 34-38 | 38-39 |
| `some` in `/proc/pressure/cpu` | 27-29% | 30-31% |
| Idle time of the leaders' CPUs | 25-27% | 24-25% |
| Idle time of the generator's CPUs | 6% | 3% |

## Choice: a period from the host's load

The nodes of a supervisor add their requests to one counter in shared memory. A request counts nine times on a node with at least 64 connections,
which is the ratio of the two earlier thresholds. From 90,000 a second for each CPU the period is 300 us, and it grows in proportion up to 600 us. On 24 CPUs
it starts at 2,160,000 pipelined requests/s, or 240,000 with many connections. A leader with fewer than 1.5 requests in a period does not sleep.
The conditions on placement and runnable threads remain.

Three alternating runs of 2 s on one cluster, in the same notation. The host withheld CPUs during most runs with 10,000 connections.

| Load | First policy | Host's load | Its sleeping leaders and period |
|---|---|---|---|
| 4 KiB values | 4.29 (7.3), 0.80, 0.88 | 5.95 (7.9), 0.62, 0.54 | 0 |
| 16 shards at peak | 0.86, 0.89, 0.85 | 0.55, 1.06 (0.8), 0.50 | 0 |
| Peak | 2.91 (4.2), 0.58, 0.59 | 1.87 (2.2), 0.71, 0.58 | 0 |
| 2,400,000 | 3.42 (2.9), 1.58, 1.39 | 1.73 (0.7), 1.12, 1.14 | 64, 353 us |
| 4,000,000 | 2.34 (0.9), 1.38, 1.36 | 1.68, 1.38, 1.38 | 64, 590 us |
| 6,000,000 | 2.03 (0.6), 1.76, 1.82 | 1.87, 1.58, 1.86 | 64, 600 us |
| 10,000 connections, 200,000 | 4.67 (4.9), 1.02, 1.82 (1.4) | 7.10 (5.9), 0.76, 2.85 (2.3) | 0 |
| The same, 220,000 | 4.61 (4.7), 1.12, 0.98 | 6.46 (2.7), 2.75 (1.4), 3.17 (2.3) | 0 |
| The same, 260,000 | 5.70 (5.0), 2.30 (1.4), 1.07 | 9.73 (5.0), 2.85 (1.6), 0.93 | 12, 344 us |
| The same, 300,000 | 27 (6.5), 4.42 (1.9), 1.14 | 13 (6.2), 2.37 (1.5), 1.02 | 41, 397 us |
| The same, 400,000 | 83 (4.8), 3.68 (1.0), 1.74 | 56 (4.7), 10 (0.8), 1.31 | 64, 530 us |
| `--cluster -c 64 -P 16`, million `GET`s/s | 2.11, 2.12, 2.30 | 2.31, 2.30, 2.31 | 41-45, about 460 us |

A second series with 10,000 connections met a host on which the generator's lag p99 reached 21 ms, mostly at a steal below 1. The cause is unknown.

| Reads/s | First policy | Host's load |
|---|---|---|
| 200,000 | 7.4 (2.7), 19, 2.4 | 14 (4.2), 27, 11 |
| 220,000 | 16 (6.1), 3.7, 2.3 | 14 (2.1), 9.1 (0.6), 29 |
| 260,000 | 15 (1.1), 27, 1.3 | 17 (0.8), 24, 4.2 |
| 300,000 | 22, 19, 1.5 | 18 (1.8), 21, 1.7 |
| 400,000 | 64 (1.3), 21, 15, 46, 12, 1.8 | 98 (4.2), 28, 79, 27 (0.8), 72, 2.2 |

Costs and open questions:

- The saturating closed loop still loses 9%, instead of 17%.
- With many connections the new policy was slower in 14 of those 18 pairs, though both missed 2 ms in most.
  [Longer runs](#10000-connections-at-peak-no-measurable-regression) did not reproduce that at 400,000 reads/s.
- The weight and the threshold come from this hardware. At 220,000 reads/s, just below the threshold, the new policy had no undisturbed run.
- Supervisors that share a host do not see each other's load, and a node without a supervisor never sleeps.

## 10,000 connections at peak: no measurable regression

The comparison with Valkey gave a read p99 of 1.28 ms with the first policy, and [2.11 ms](earlier-figures.md#comparison-at-1b7021c) with the host's load on a
disturbed host. The guess was that the period, 530 us instead of 600, leaves the generator too little idle time to recover from a stall.

| Variant | Computed period at 200,000 reads/s | 300,000 | 400,000 | Effect on pipelined loads |
|---|---|---|---|---|
| Host's load (6f99d78) | none | 398 us | 531 us | |
| `minCoalescingPeriod` 350 us | none | 465 us | 600 us | A period up to a sixth longer; not measured |
| `fanInWeight` 10 | none | 443 us | 590 us | None |
| `fanInWeight` 14 | 413 us | 600 us | 600 us | None |

Each series had a fresh 32-vCPU machine that ran nothing else, 64 x 5 nodes and 2 million keys. Cells are read p99 in ms, with the steal and the generator's
lag p99 in parentheses. No run had a failed request, a violation or an election.

**The two commits, alternating runs of 60 s at 400,000 reads/s:**

| Run | First policy (c66261a) | Host's load (6f99d78) |
|---|---|---|
| 1 | 29 (3.2, 7.30) | 23 (2.7, 5.82) |
| 2 | 32 (1.7, 7.42) | 1.60 (0.1, 0.47) |
| 3 | 1.30 (0.0, 0.35) | 1.33 (0.0, 0.37) |

**One program for each variant,** three clusters each in rotation, with the generator of 6f99d78. A cluster ran 400,000 reads/s for 8 s, the lower rates for
5 s each, and 400,000 again. The host became quieter during the series, and the variants of a row ran up to 3 minutes apart.

| Reads/s | Cluster | First policy (c66261a) | Host's load | 350 us | Weight 14 |
|---|---|---|---|---|---|
| 400,000 | 1 | 1.73 (0.1, 0.62) | 3.10 (0.2, 1.87) | 1.66 (0.1, 0.45) | 3.04 (0.5, 1.66) |
| | 1 | 2.21 (0.3, 1.06) | 2.30 (0.2, 1.10) | 2.11 (0.1, 1.02) | 1.79 (0.1, 0.72) |
| | 2 | 1.66 (0.0, 0.47) | 1.70 (0.0, 0.50) | 1.65 (0.0, 0.44) | 1.55 (0.0, 0.42) |
| | 2 | 1.46 (0.0, 0.40) | 1.89 (0.1, 0.76) | 1.58 (0.0, 0.52) | 1.39 (0.0, 0.38) |
| | 3 | 1.44 (0.0, 0.39) | 1.41 (0.0, 0.37) | 1.39 (0.0, 0.36) | 1.44 (0.0, 0.39) |
| | 3 | 1.31 (0.0, 0.36) | 1.46 (0.0, 0.42) | 1.39 (0.0, 0.40) | 1.41 (0.0, 0.38) |
| | Median | 1.56 | 1.80 | 1.62 | 1.50 |
| 300,000 | 1 | 2.40 (1.1, 1.66) | 1.70 (0.5, 1.01) | 1.17 (0.1, 0.36) | 1.62 (0.2, 0.63) |
| | 2 | 1.10 (0.0, 0.41) | 1.23 (0.2, 0.58) | 1.07 (0.0, 0.30) | 1.09 (0.0, 0.27) |
| | 3 | 1.15 (0.0, 0.45) | 1.02 (0.0, 0.40) | 1.04 (0.0, 0.29) | 1.06 (0.0, 0.27) |
| 200,000 | 1 | 1.14 (0.4, 0.62) | 0.90 (0.3, 0.66) | 0.62 (0.2, 0.42) | 0.91 (0.2, 0.46) |
| | 2 | 0.96 (0.0, 0.30) | 0.61 (0.1, 0.41) | 0.56 (0.0, 0.38) | 0.79 (0.0, 0.32) |
| | 3 | 0.96 (0.0, 0.29) | 0.47 (0.0, 0.32) | 0.48 (0.0, 0.33) | 0.81 (0.0, 0.32) |

The medians at 400,000 suggest a loss of 0.2 ms, but the host's drift is larger than that. To remove it, a patch of 6f99d78 **switched the variant of a running
cluster,** in the order A B C D D C B A, with 8 s at 400,000 reads/s for each. The host withheld CPUs from the first three clusters.

| Cluster | First policy | Host's load | 350 us | Weight 10 |
|---|---|---|---|---|
| 1 | 2.78 (0.5, 1.49) | 5.38 (1.6, 2.98) | 21 (2.6, 6.34) | 6.02 (1.4, 3.07) |
| 1 | 29 (3.0, 7.42) | 25 (2.8, 6.27) | 49 (3.9, 8.83) | 50 (5.1, 10) |
| 2 | 3.10 (0.9, 1.78) | 15 (3.3, 5.57) | 6.72 (0.8, 2.85) | 3.78 (1.1, 2.11) |
| 2 | 12 (1.4, 4.00) | 13 (2.3, 4.16) | 10 (1.2, 3.39) | 3.26 (1.1, 1.84) |
| 3 | 13 (1.5, 4.48) | 5.44 (0.8, 2.82) | 7.68 (1.1, 3.30) | 14 (1.8, 4.35) |
| 3 | 17 (1.6, 5.06) | 6.91 (1.0, 3.07) | 2.88 (0.4, 1.57) | 2.62 (0.2, 1.38) |
| 4 | 2.62 (0.0, 1.50) | 1.60 (0.0, 0.58) | 3.36 (0.2, 1.92) | 3.36 (0.0, 1.95) |
| 4 | 1.66 (0.0, 0.54) | 1.63 (0.0, 0.55) | 1.50 (0.0, 0.46) | 42 (0.0, 3.78) |
| 5 | 1.71 (0.0, 0.49) | 1.65 (0.0, 0.45) | 1.39 (0.0, 0.38) | 1.52 (0.0, 0.49) |
| 5 | 1.46 (0.0, 0.44) | 1.44 (0.0, 0.47) | 1.47 (0.0, 0.45) | 1.39 (0.0, 0.44) |
| 6 | 1.44 (0.0, 0.40) | 1.38 (0.0, 0.43) | 1.54 (0.0, 0.42) | 9.34 (0.0, 2.46) |
| 6 | 1.34 (0.0, 0.39) | 1.41 (0.0, 0.42) | 1.42 (0.0, 0.44) | 1.39 (0.0, 0.44) |
| Median of 4 to 6 | 1.56 | 1.52 | 1.52 | 2.44 |

The constants stay as they are:

- The guess was not confirmed. The host's load was slower than the first policy in 4 of these 12 pairs, and slower than 350 us in 5.
- The p99 follows the steal and the generator's lag under every variant. At 400,000 reads/s, every run with a lag below 0.8 ms held 2 ms, and every run with a
  lag above 1 ms missed it. So did every run with a steal of 0.2 or more: **this load holds 2 ms only on a quiet host.**
- A weight of 14 starts the sleep at 200,000 reads/s, which costs 0.2 to 0.3 ms on a quiet host. The first policy costs 0.4 to 0.5 ms there.

Limits of these series:

- They cannot exclude a difference of about 0.2 ms, or one that appears only at a steal of 0.1 to 0.3, where there were few runs.
- Four runs missed 2 ms at a steal of 0.0, three of them with a weight of 10 (up to 42 ms). The generator was late in each; the cause was not traced.
- The rates below 400,000 reads/s had few runs on a disturbed host.

## Two things that were not the nodes

- **Memory that the host has not backed.** The first touch of 2 MiB took 7 to 10 ms, and 0.2 ms once backed. At ten times peak the nodes
  grow by about 60 MB/s of request IDs, and `post_alloc_hook`, which zeroes socket buffers, had 7 to 9% of the generator's samples. The first run
  on a new machine had a steal of 3.5 and a p99 of 4.22 ms. The benchmarks now touch the memory first.
- **Preemption of the generator's loops.** The runtime stops each pinned loop every 20 ms, for 0.07 ms at the median and 3 ms at p99, on a
  busy machine. That is 0.4% of the time, too little for the read p99, and was left.
