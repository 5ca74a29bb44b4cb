# CPU placement

## Problem

With 320 nodes and the load generator on 32 vCPUs, the read p99 at peak was 4.2 ms, although a read takes microseconds. Leaders
waited for a CPU behind followers, and the kernel woke them on the CPU of the generator thread that had written to them.

## Options

Single runs of 5 s, 2 million keys, generator on CPUs 0-7, before the [batch interval](write-batching.md) was tuned. Read p99 in ms.

| Placement | Peak | 10 x peak |
|---|---|---|
| Nodes on all 32 CPUs | 4.16 | 5.5 |
| Nodes on 8-31 | 1.07; 1.63 on a noisy host | 3.33 on a noisy host |
| Leaders on 8-15, followers on 16-31 | 1.41 | 495 |
| Leaders on 8-19, followers on 24-31 | 0.97 | 1.81 |
| **Leaders on 8-23, followers on 24-31** | 0.78 | 1.42 |
| Each node pinned to one CPU (noisy host) | 2.5 | 2.72 |
| Followers in `SCHED_BATCH` | 1.71 | |
| Followers in `SCHED_IDLE` | 2.69 | 3.9 |
| Leaders with a time slice of 100 us | 1.66 | |

Priorities looked like the portable answer, and all three were worse than a partition. Leaders use 10.6 cores on 12 CPUs and
11.8 on 16; followers use 2.9. We spend that core on the p99.

Sleeping after each busy iteration, so that requests share a wake-up, did not pay at peak either ([it does under heavier load](wake-up-coalescing.md)):

| Sleep | None | 100 us | 200 us | 400 us |
|---|---|---|---|---|
| Leader cores | 11.7-11.9 | 12.7 | 12.0 | 9.6 |
| Read p50, ms | 0.21 | 0.29 | 0.35 | 0.43 |

## Choice

`local` leaves the lowest quarter of the CPUs to clients. Each node moves itself to five eighths of the rest while it leads, and
to the others otherwise. The share was two thirds until [followers had more work](cost-of-fixes.md#cheap-forms).

## What it broke

Every node starts as a follower, so a full restart with 100 million keys loaded on 8 CPUs and took 33 s. A node that is still
loading and has heard no leader after E/20 now takes all 24: 15.7 s. A node that restarts alone hears its leader and stays off
the leaders' CPUs, [unless it loses that leader](bugs/loading-node-stays-on-follower-cpus.md). A loading thread in `SCHED_IDLE` was rejected without being built, because other busy processes would starve it.

Moving at each change of role also slowed elections; see [failover-time.md](failover-time.md).
