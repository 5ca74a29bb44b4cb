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
- **The stalls of 2 to 3 s beside large writes are not traced.** They appeared in both runs that lasted over 10 s, and not with 8 shards. The next measurement is the debits' p99 for each second beside `/proc/diskstats`, to separate the one disk of 320 nodes from a fault of the write path.
- An entry above 48 KiB closes the grants of all five members. Splitting such writes into delegable entries would keep payments on their path.
- Scans that go directly to nodes have only the [quota](bulk-work.md) of each iteration.

## Open: a trickle of payments can hold a bulk load near its least rate

With `fast`, one connection sent a deep pipeline of `EXPIRE`s to a leader while another sent a debit every 10 ms. On a busy host the pipeline had not ended after 200 s, in both runs. We attribute that to the pacing, and did not trace it.
