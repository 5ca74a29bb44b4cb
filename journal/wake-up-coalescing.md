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

## When to sleep

A client that awaits each reply would fall to one request a period. A node cannot tell it from an open loop by its input, and a probe of
its own throughput fails when the client's requests go to all shards. So the sleep needs all of these, checked every 100 ms:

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

## Two things that were not the nodes

- **Memory that the host has not backed.** The first touch of 2 MiB took 7 to 10 ms, and 0.2 ms once backed. At ten times peak the nodes
  grow by about 60 MB/s of request IDs, and `post_alloc_hook`, which zeroes socket buffers, had 7 to 9% of the generator's samples. The first run
  on a new machine had a steal of 3.5 and a p99 of 4.22 ms. The benchmarks now touch the memory first.
- **Preemption of the generator's loops.** The runtime stops each pinned loop every 20 ms, for 0.07 ms at the median and 3 ms at p99, on a
  busy machine. That is 0.4% of the time, too little for the read p99, and was left.
