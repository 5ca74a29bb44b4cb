# Handover from a slow leader

## Problem

A leader kept its shard while its heartbeats reached a majority, however late. With 16 x 5 nodes of 84f4b83 and a loop lag of 500 ms on one
machine, none of its 4 leaders moved, and 130,566 reads timed out. With 800 ms of link delay, `leasekv transfer` failed after 30 s: the disk
probe and the drain each had 1 s, and a round trip took 1.6 s.

## What to compare

| Option | Outcome |
|---|---|
| A limit for each cause: loop lag, link delay, sync time | Not built. A cluster that is slow everywhere would hold elections without end |
| The leader's round trip to each follower | Not built. It cannot tell a slow leader from four slow followers |
| All nodes ping each other all the time | Not built. It adds 32 messages to the 8 of each heartbeat |
| **The leader asks for the followers' latencies only while its own is above 50 ms** | Chosen. A healthy shard with its preferred leader sends no further message |

A node's latency is the longer of its round trip to a majority and one disk operation. The round trip counts from the time at which the
message was due, so it includes the wait for a CPU. An unfinished operation counts with its age, so a stalled disk is a slow one. The leader hands over
after 2.4 s above five times the latency of a majority of other voters. That replaced the limit of 4 s for a stalled write and the tracking of slow
syncs. Fixed limits remain for a stalled takeover, a stalled snapshot, and followers that report nothing or over 500 ms.

An ordinary transfer needs three round trips and a half, or 5.6 s at 800 ms of delay. The reports already prove working disks, so this handover has no
probe. From a round trip of 400 ms, every transfer sends its release directly behind the last entries.

Load follows the leadership, so followers always look faster than an overloaded leader. A successor therefore inherits its predecessor's latency as the
least that it expects of any follower, until it has been fast for 3.5 s. Otherwise the guard lasts a minute, doubling each time.

## What failed

| First version | Found by | Change |
|---|---|---|
| Followers were judged by their mean | The scenario with saturated disks handed over at 6 s instead of 10 s | No sample may exceed 500 ms |
| Only the leader's newest sample had to be slow | The simulator: a lag on all nodes, soon after a slow period, met reports from before it | The leader must have been slow without a break for a round trip plus 400 ms |
| A return compared only the combined latency | Real processes on a busy shared disk: 3 of 4 leaders returned to the machine with slow links | It compares round trips too |
| Rebalancing got the longer limits of a transfer | The simulator: an election under lag interrupted reads for 3 s | It is abandoned from a round trip of 400 ms |
| A stopping leader could change its target after 1 s | 2 of 4 handovers on SIGTERM took 5.5 s at 800 ms of delay | It keeps an eligible target |

## A slow follower

Simulated, with a lone writer. The first column has a commit time of about 1 ms and one node that stalls. The second has round trips of 1 to 5 ms and syncs of 2 to 10 ms.

| Deferred followers receive entries | Longest write | Appends for each that the quorum needs |
|---|---|---|
| After 100 ms, or when a confirmation takes 2 ms | 98 ms | 1.99 |
| **When a commit or a confirmation exceeds its mean plus four deviations, and 2 ms** | 5.2 ms | 1.12 to 1.14 |

A phase that only the hedge completed is no sample. Its duration includes the delay, which would otherwise grow without limit.

## Result

One of five machines of `leasekv local` received the fault under `leasekv bench` at the peak rate for each shard, one run a row. The 32-vCPU host had a load
average of 70 to 350 from other work, so the runs say nothing about p99s. Times run from the start of the command until a successor held a lease.

| Fault | Nodes | Seconds |
|---|---|---|
| `fault lag --delay 500ms` | 64 x 5 | 3.9 to 5.0 |
| `fault link --delay 800ms` | 64 x 5 | 4.0 to 5.0 |
| `fault link --delay 150ms --loss 0.05` | 64 x 5 | 3.5 to 4.1 |
| `fault disk --delay 200ms` | 64 x 5 | 2.7 to 3.4 |
| Stopped for 380 of each 400 ms | 16 x 5 | 3.3 to 3.7 |
| `transfer` at the onset of the lag, or of the 800 ms | 16 x 5 | 2.6 to 2.7 |
| SIGTERM at the onset of the lag; of the 800 ms | 16 x 5 | 1.6 to 2.7; 3.7 to 4.0 |

Each shard of the slow machine had one election. No leader moved without a fault: at peak on 64 x 5 nodes, or on 16 x 5 during overloads of reads, debits and 4 KiB values.

## Limits

- A latency below 50 ms moves no leader. Nor does a fault that only clients see, or loss that delays few rounds.
- A machine that is slow only while it leads receives its leaders back after `rebalance_delay`, with the usual backoff.
- An overload that keeps a leader above 50 ms, while its followers have spare CPUs, causes a handover before the guard applies.
- CPU throttling was imitated with SIGSTOP and SIGCONT, not with a cgroup.
