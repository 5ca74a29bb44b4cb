# Finding leaks under random faults

## Problem

`chaos random` restarts every node within minutes, and the supervisor too, so no leak could accumulate. Its p99 is that of
the outages: 20 s, the load's timeout. With the default retention of 1 h, the table of request IDs grows for a whole run.

## Choices

- **A separate scenario with three groups of shards**, so that `random` keeps all its faults. Reporting by process age was
  rejected: no process would have been old. The group without restarts exists because elections and reconnections can leak.
- **The last third against the middle third.** A constant leak shows at a third of its total. In an hour, the limit for a
  group's memory corresponds to about 7 MiB for each node; a slower leak passes, and shows only in the printed change.
- **The retention is at least 2 min**, and the sampled workload repeats a debit only within a quarter of it. Before, the
  final repetition was timed from the latest attempt, which a short retention would have turned into a false P7 violation.

## Wrong guesses

| Statistic of a single process | False alarm |
|---|---|
| Maximum | Under faults, one node went from 20 to 40 MiB and another from 37 to 50 descriptors; their minima showed no such rise. |
| Minimum | One disk sample of 10 MiB among samples of 21 MiB, probably taken while a snapshot was replaced. |

The lower quartile ignores both, and a leak raises it as much as it raises the other two.

## Runs

All ran at peak load for each shard, on a host that other work kept busy, so their latencies say nothing about the system.
All but the last two rows predate the smaller log segments, with which a node's disk use settles at 21 MiB instead of 71.

| Run | Faults | Memory of nodes without restarts, last against middle third | Verdict |
|---|---|---|---|
| 2 x 3, `bench`, keys that expire within 31 s, `SCAN` and scrapes, 20 min | None | 25-36 MiB from minute 4 on | Level, by inspection |
| 4 x 5, 18 min | 295 | +1.3%, +2.3% | Passed |
| 4 x 5, TLS, E = 1 s, 20 min | 2,264 | +1.0%, +0.9% | Passed |
| 4 x 5, TLS, 40 min | 569 | +0.6%, +0.7% | Resources level; read p99 rose from 0.97 to 1.52 ms |
| 8 x 5, 24 min | 583 | 0.0%, +0.6% | Resources level; read p99 rose from 1.20 to 2.46 ms |
| 64 x 5, 150 s | 383 | +4.4%, +5.3% | Failed, as it should: the logs were still growing |

The two runs whose p99 rose were concurrent, and it rose in the same minutes at different process ages, which points to the
host. P1 to P7 passed in every soak. The supervisor's resident memory rises by 1.5 MiB in its first 20 minutes and then stays;
its live heap stayed at 2 MB through 746 restarts of nodes. No leak was found.

The 165 s at 64 x 5 left 44 MB of history, which took 3 s to check.

## The full hour

64 x 5 at peak load on an otherwise idle 32-vCPU machine, commit 1b7021c, seed 1811104739: passed, with the figures of [first-release-checks.md](first-release-checks.md).
The host withheld at most 0.12 vCPUs in any minute. The read p99 of the group without faults rose by 16% between the last two thirds, within its
limit of 50%; its highest minute of every three stayed between 3.2 and 5.5 ms from the start. That supports the host as the cause of the two rises above.

The group without restarts still gained 2.4% of memory, 0.75 MiB a node, and one node 5 MiB. The mean grew more slowly than in the first third, but an hour
cannot exclude a leak of that size. Earlier, `chaos random --shards 64 --duration 30m --seed 2` passed at ad9efc0, with 5,627 faults and 794 million answers.

## An hour whose p99 rose

At f1f18b1, seed 2818236468, P1 to P7 held over 8,600 faults and 1.5 billion answers, and the 17 series of memory, disk and descriptors were level. The run **failed**:
without faults, the read p99 rose from 2.24 to 3.81 ms between the last two thirds, and the write p99 from 24 to 40 ms.

The p99 did not rise steadily. Its highest minutes, 37 to 197 ms, were in the first quarter of an hour, and its lowest, 1.1 ms, was the 36th. The generator's own lag p99
was 10 ms over the run, and the host withheld 1.7 vCPUs on average over the two hours that include it. That points to the host, but the steal was not recorded for each minute,
so it is not proof. The next run should record it (`mpstat 60`).

## 24 minutes at 87df253

Seed 1435665977, 64 x 5 at 396,232 reads/s and 24,718 writes/s: P1 to P7 held over 3,378 faults and 634 million answers, and all 19 series were level. 5.96 million requests failed under those faults.
The shards without faults had a read p99 of about 12 ms and a write p99 of about 61 ms. The CPUs were about 80% busy, and the cause is not traced.
An hour at b33963f was healthy at its 46th round, but its machine was shut down before the end, so it has no verdict.

## 31 minutes with services, at 24bfb5e0

`chaos random --shards 64 --duration 30m --gateways --request-id-retention 5m --check-timeout 2m`, seed 1959474290, on 22 CPUs that were 89% busy, with 0.7% steal.
It sent 394,742 reads/s and 24,587 writes/s under 3,964 faults, and 10.5 million requests failed under them. `random` was chosen because `soak` has no consumer of the feed, so this run says nothing about leaks.
The nodes' directories reached 27 GB. No answer was wrong: P1, P2, P4 and P6 to P9 held over 800 million answers. The run still **failed**, for two reasons. [The check](bugs/three-false-alarms-of-the-checkers.md) was corrected later, and [the restart](bugs/restart-wait-delays-lease.md) only in part.

**P5 was violated twice,** with gaps of 22.2 and 21.3 s. Both were `f1-restart`, in the same round: three voters restart with a loop lag of 300 ms, and the other two are unreachable.

| Phase, from the logs | Shard 19 | Shard 61 |
|---|---|---|
| From the end of the outage until the last node has copied a peer's newer entries | 8.0 s | 7.4 s |
| Until the campaign: a restarted node waits for absent peers, one election timeout from the end of its load | 9.8 s | 9.3 s |
| The election | 1.3 s | 1.4 s |
| Until a probe sees a lease read | 3.1 s | 3.3 s |

In the run's 15 other restarts of four nodes of a shard, the first lease began after 15.2 to 17.6 s. The first phase includes loading, which the promise excludes and the check counts; the logs do not separate it from the exchange under lag.

**P3 was inconclusive once.** On shard 58, two nodes were down and a third was paused. The leader's lease ended, and it answered for two more seconds, in up to 0.1 s each, while `lease_reads` stood still and writes kept committing.
Those were quorum reads, for which the paused node's service [answers](../docs/internals/grants.md) without renewing the lease. No other node served until 10 s later. The check assumes that every confirmation renews the lease,
which was true before services. It should exempt an answer without a counted lease read while a follower is paused.

## 31 minutes on 16 CPUs, at 60695859

`chaos random --shards 64 --duration 30m --gateways`, seed 3351198395, with the data on tmpfs and the default retention of an hour. The nodes and the check shared 16 CPUs.
P1 to P4 and P6 to P8 held over 3,083 faults. The run **failed**: P9 was inconclusive because [the check's consumer was too slow](bugs/feed-check-consumer-too-slow.md), and P5 was violated 54 times.

| Violations | Gap | Fault | Where the time went | State |
|---|---|---|---|---|
| 1, 2, 40 and 9 | Up to 25.8 s | Four power losses of all 320 nodes, after 14 and 20 minutes | Loading. In the shards that we inspected, the election and the lease took under 0.3 s | [Known issue](slow-load-after-full-restart.md) |
| 1 | 20.7 s | `f1-restart` | 7.4 s of loading and copying, the wait of E for the unreachable voters, and 3.4 s from the campaign to the lease | [Known issue](bugs/restart-wait-delays-lease.md) |
| 1 | 24.8 s | Three nodes down | One node loaded for 31 s on the followers' CPUs | [Fixed](bugs/loading-node-stays-on-follower-cpus.md) |

**The full restarts are limited by the CPUs.** We restarted 40 nodes with the data of the 20th minute: 156,000 keys and on average 460,000 request IDs each. A node took 0.9 to 1.3 CPU-seconds.
The replay of its log was 69% of the load, reading that log 17%, and the snapshot 12%; no function had a tenth. So 320 nodes need about 350 CPU-seconds, which is 22 s of 16 CPUs, and overlapping gains nothing.
By calculation 24 CPUs need 15 s, and 32 need 11 s. Half the log would save about 40%, for twice the snapshot writes at all times. That was not built.

**No overload outlasted its fault.** All 16.6 million failures were timeouts of 20 s, and 96% of them coincide with a leader's read gap of about that length, usually under a fault that left no majority.
The largest groups of the rest were the backlog of a power loss that met the next one, and a busy shard whose nodes all lagged.
The median read was below 100 ms again within 4 s of the last shard's return from each power loss. It was 2 to 3 ms before the first fault, and returned to that in later rounds.

## Two runs of 31 minutes on 32 CPUs

The same command **passed** P1 to P9 at two commits, once each. For three minutes of the second run, a test with three nodes shared the host.

| Commit | Seed | Faults | Checked answers | Failed requests | Longest gap of a leader's reads |
|---|---|---|---|---|---|
| a2038bd5 | 595001754 | 4,796 | 805 million | 9.7 million | 31.7 s |
| 3c86df45 | 3197491137 | 4,264 | 804 million | 9.5 million | 37.2 s |

P5 counts its 2 E from the last fault that may leave no majority, so a gap can be longer. The CPUs and the seeds differ from those of the failed run, so these runs do not show that its misses are fixed.
