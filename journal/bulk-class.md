# A lower class for bulk work

## Problem

The [window](write-admission.md) lets a shard's backlog grow to 125 ms, and every payment commits behind it. Such a backlog also ends the permit and the followers' routes, so payments take the costliest path.
The target is a read p99 of 2 ms and a debit p99 of 10 ms at peak beside bulk work.

## Options

| Option | Verdict |
|---|---|
| Payments pass bulk writes in the leader's queue | Not built. The wait is in the log, the disks and the followers' CPUs, behind that queue |
| A fixed rate or duty cycle | Not built. 64 shards on one disk and one shard alone differ by a factor of 70 |
| Feedback from the latency of the bulk writes | Not built. Large writes alone give no base latency |
| **Feedback from the latency of payments** | Chosen (`writepolicy.Pacer`). It includes every shared resource without knowing any. The rate falls by a quarter for a late entry and rises by 1/512 for a timely one, so it settles where 0.7% are late |

The same pacer runs in each gateway loop for large replies and scans.

A connection's writes keep their order, so a connection with payments never yields. Otherwise one stall would make a payment client's queue deep, and keep it in the low class for good.
For the same reason a deep pipeline of payments, such as a batch of `SETLIMIT`, is not paced.

## Results

`benchmarks/targets.py` on 32 vCPUs. Cells are the p99 of reads and debits in ms, and the bulk operations a second. **Each is one run** of 5 s, or 15 s for the last large writes. The generator's lag was below 0.9 ms, and steal at most 0.3.
Other changes lowered the p99 without bulk work between the columns.

| Beside the peak | a0636d5d | The leader's pacer | Paced connections of their own | Windows of 128, jitter, paced reads |
|---|---|---|---|---|
| Nothing | | 2.8, 6.9 | 2.3, 4.4 | Spoiled by steal |
| Pipelined `SET`s of 100 bytes | 56, 406; 158,000 | 4.0, 12; 43,000 | 7.2, 12; 57,000 | 6.4, 24; 62,000 |
| Reads and writes of 512 KiB | 29, 7,012; 1,100 | 27, 7,012; 1,100 | | |
| Only such reads | | | 15, 18; 991 | 5.3, 7.2; 399 |
| Only such writes | | | 5.8, 19; 36. After a warm-up of 10 s: 81, 1,802 | 340, 2,916; 13 |
| `leasekv import` | | | | 4.5, 10 |
| `leasekv export`, which is not paced | | | | 1.9, 6.1 |

## Mistakes

- Gateways first declared their bulk connections as the low class. After a stall, deep pipelines of debits took them too, and lifted the pacing. Paced writes now have connections of their own.
- The delay scaled with the entries of payments in the last second, so a stall released the bulk writes. It now counts payments over 4 s.
- An import's ID made its writes payments.
- `THROTTLED` markers shrink a window to four writes, which was suspected of causing many small entries. A least window of 128 changed the CPU use little: 17.5 and 17.6 cores.

## One write type

Sessions, scripts, the expiry of holds and the service's sequencer pass a `writepolicy.Write`. `CheckWrite` replaces the checks of the deadline at arrival and in the sequencer, that of memory at the proposal, and the permit's copy of the latter.
The node now checks the deadline again at the proposal, so a payment that was held or throttled cannot outlive its request ID.

## What remains

- No run with paced work met the read target. A small `SET` costs about 40 us of CPU time over all processes, and the least rate is already half of what was reached.
- An entry above 48 KiB closes the grants of all five members. Splitting such writes into delegable entries would keep payments on their path.
- Scans that go directly to nodes have only the [quota](bulk-work.md) of each iteration.

## A trickle of payments starved bulk work

With `fast`, one connection sent 40,000 `EXPIRE`s of 1 MiB values while another sent a debit every 10 ms. On a busy host that had not ended after 300 s; 0.5.0 took 60 s there.
A trace of the pacer showed three causes. Each row is one run, at a load average of 45 to 100 on 32 CPUs.

| Change | Cause | Effective rate |
|---|---|---|
| None | 3 to 20% of the payments were late without any bulk work, and the rate is constant at 0.7% | About 100 KiB/s, by the formula |
| All shards pause for the last 125 ms of each wall second. Twice the late fraction of those pauses is allowed besides | A control group in one shard would be disturbed by the others, which would then all learn each other's harm | 8 MiB/s; not ended after 100 s |
| The margin is the interval between payments, up to 8 ms | | 3 MiB/s |
| One late payment in 400 ms is allowed, up to 5% | The rate rose for each payment, so at 60 a second it doubled only in 6 s | 5 MiB/s |
| The margin grows up to 25 ms | On a busy host, even a twentieth of the capacity delayed 4% of the payments by 10 ms | 30 MiB/s; **ended after 47 s**, and the slowest debit took 0.12 s |

The price is the p99 off peak: beside bulk work, a shard with 60 payments a second now delays about 4% of them by over 18 ms. That is calculated.

**Wrong guess: the pause shows the background of any load.** Snapshots of large values outlast it. The pacer then took its own harm for the background, and admitted 40 to 100 writes of 512 KiB a second, at a debit p50 of 30 to 60 ms.
The estimate now rises only without a load, or beside small writes at the least rate, and ignores entries that are 50 ms late.
With the first version, the row `bulk-load` had p99s of 6 to 10 and 10 to 15 ms, against 5 to 7 and 8 to 12 before. It was not measured again.

## The stalls beside large writes

The debits of each second were recorded beside `/proc/diskstats`, in one run for each row. The disk wrote 0.9 to 1.6 GB/s for one `dd`.

| Build | Steal | The first seconds: debit p99, and the disk | Afterwards: read and debit p99 of each second, ms |
|---|---|---|---|
| Before | 0.6 | 1 to 3.4 s for 6 s; 310 to 630 MB/s at 8 to 74 ms a write | 2 to 6, 11 to 68 |
| Stalls count as payments, and quadruple the delay | 3.5 | 0.2 to 0.5 s for 2 s; 550 to 1,480 MB/s | 4 to 8, 14 to 42, and one second of 258 |

The hosts differed, so the second row does not prove a gain.

- **The stall is the start of the benchmark.** The bulk load runs unpaced for 2 s before the first payment, and saturates the disk. Five replicas each write a value to the log, fill a segment with zeros, and write up to four times as much of a snapshot, so by reading one write costs up to 15 MB. The snapshots went on for seconds after the last write.
- The services then missed their 100 ms 679 times, and those nodes synced their own logs. Few payments committed, which the pacer took for a low rate of payments, so it still admitted 18 to 57 writes a second.
- **The target of 2 and 10 ms is missed.** At about ten writes a second the disk still writes 100 to 330 MB/s, with bursts of 930, in front of the shared logs' syncs. Snapshots and the filling of segments would have to be paced for the whole disk.
