# The fixes since a048044 cost the read target at peak

Found by the benchmark of docs/results.md, in three alternating runs against a048044.

| Build | Read p99 at peak, ms | a048044 beside it | Node cores | Read p99 at ten times peak, ms |
|---|---|---|---|---|
| Shortly before 199cdc2 | Median 1.09, worst 2.69 | Median 0.66, worst 3.65 | 17.9 | 6.08 |
| 785d9ea | 2.02, 3.14, 2.27 | 0.74, 0.62, 0.83 | 19.2 | 14, 11, 17 |
| b33963f | 2.40, 2.50, 2.03 | 0.66, 0.68, 0.63 | 19.0 | 13, 9.09, 11 |

In the second series the host withheld at most 0.2 vCPUs, and in the third 0.3. In a warm-up run of the first it withheld 4.5, and 316,363 reads failed at ten times peak.
A series of c3d29d5 was discarded because the host withheld up to 26: both builds then failed reads at that load.

The first guesses were two new costs of a log write: the directory's label, and the wait for a thaw. These runs at peak, on another machine, did not separate them from the noise.
The withheld vCPUs are in parentheses.

| Build | Read p99, ms |
|---|---|
| 82c1de5 | 1.58 (0.7), 1.90 (0.6), 2.08 (0.7) |
| Without `updateLabel` | 1.14 (0.1), 8.13 (7.4), 1.74 (0.4) |
| Without `WaitUntilThawed` | 1.17 (0.1), 2.75 (1.8), 2.37 (1.0) |
| 199cdc2 | 1.38 (0.8), 2.34 (1.6), 1.30 (0.3) |

A profile of the whole machine at peak (`perf record -a -g` for 4 s, 2 million keys, one run of each build) locates the added CPU time.
The figures are percentages of all samples, so 3 is about one core.

| Work | a048044 | 199cdc2 | bf1060f | Fix |
|---|---|---|---|---|
| Go's scheduler (`schedule`) and `sysmon` | 2.8 | 6.5 | 6.8 | Presumably the goroutine that [submits each log write](bugs/stalled-device-blocks-event-loop.md) |
| `readLatePeerInput` | 0 | 2.7 | 2.7 | [A frozen leader](bugs/frozen-leader-stale-read.md) |
| `probeClock` | under 0.5 | 0.7 | 0.7 | [Stopped clocks](bugs/stopped-clock-confirms-log-time.md) |
| `statx` | under 0.5 | 0.7 | 0.5 | [Deleted files](bugs/deleted-directory-acknowledges-writes.md) |

199cdc2 and bf1060f hardly differ, so the two series above probably differ by their hosts. The submitting goroutine alone raised the median p99 from 1.42 to 2.18 ms when it was added.

The fixes stay, because each prevents a wrong answer or an outage.

## Cheap forms

Single runs of 4 or 5 s with 2 million keys, on 32 vCPUs. Each row adds one change to the row above it, and each series had its own machine.
About half of all runs had a steal of 0.7 to 8, and a read p99 of 1.3 to 4.7 ms in every build. The table omits those.
Equal builds differ by about 0.15 ms and 0.7 cores, so only the sum of the changes is certain.

| Series | Build | Read p99 at peak, ms | Node cores | Generator's lag p99, ms | Steal |
|---|---|---|---|---|---|
| 1 | a048044, for comparison | 0.85 | 15.2 | 0.44 | 0.2 |
| 1 | Before these changes | 1.44 | 18.9 | 0.39 | 0.1 |
| 1 | [A submitter outside the scheduler](log-write-submission.md#a-submitter-outside-the-scheduler) | 1.09 | 18.9 | 0.35 | 0.1 |
| 1 | A raw `statx`, which does not wake the monitor thread | 1.22 | 18.0 | 0.50 | 0.3 |
| 1 | An epoll set of the peers instead of `ppoll` | 1.04 | 17.5 | 0.40 | 0.1 |
| 1 | One write of the label a second instead of eight | 0.89 | 17.4 | 0.36 | 0.1 |
| 2 | All of the above | 1.04 | 17.4 | 0.44 | 0.2 |
| 2 | Lease clocks through the vDSO | 1.12, 1.01 | 17.6, 16.6 | 0.40, 0.44 | 0.1, 0.2 |
| 2 | [Writes wait in their socket](write-batching.md#writes-wait-in-their-socket) | 0.86, 0.87 | 17.0, 17.0 | 0.41, 0.40 | 0.1, 0.1 |
| 3 (10 s, 10 million keys) | a048044, for comparison | 1.00, 0.80, 0.70 | 14.8 | 0.41-0.54 | 0.1-0.3 |
| 3 | All of the above | 0.94, 0.87, 0.75 | 16.9 | 0.38-0.42 | 0.1-0.2 |
| 3 | 15 CPUs for leaders and 9 for followers, instead of 16 and 8 | 0.73, 0.70, 0.72 | 16.4 | 0.34-0.37 | 0.0 |

The last row also had the least steal, which explains some of its gain. The vDSO shows none here. It stays because a reading takes 33 ns instead of 454, and the
system calls had 2.6% of the samples on the leaders' CPUs. The clock probe has 1%, and is unchanged.

The label's lower rate applies only after a second with more than 16 batches; the trials applied it always. Its longest lag is still a second.
At ten times peak it took the read p99 from 12 to 6.85 ms, in one pair of runs.

## What did not help

One or two runs each, with a steal of at most 0.2. The build without them had 0.86 ms at peak, and 6 to 7 ms at ten times peak.

| Trial | Read p99 at peak, ms | At ten times peak, ms | Remark |
|---|---|---|---|
| Raw waits for followers, as in 8973abf, parking for 30 ms after a job | 0.90, against 0.89 | | The check of the files wakes the monitor thread each second |
| The same, and busy loops park after a preemption signal | 1.12 | 45 | 19.1 cores |
| Moving the timerfd unless it is in the second half of the wait | 1.07 | | |
| A fixed CPU for the followers of each shard | 1.09 | 188 | |
| Leaders in groups of 4 CPUs | 0.78, 1.00 | 8.0 | Saves about 0.8 cores |
| Leaders may use the followers' CPUs | 1.44 | | |
| 17 CPUs for leaders | 0.77 | | Leaves too few for followers at ten times peak |
| Entries at least 6 commit latencies apart, up to 20 ms | 0.98 | 4.6 | Adds 3 ms to the write p99 at peak |
| Hedged replication only after 15 ms | 0.92 | 4.5 | A failed follower would delay reads for that long |

## What remains

At peak, the generator's own lag is half of the read p99. The leaders spend two thirds of their time in the kernel, on loopback TCP and wake-ups.

At ten times peak the read p99 is 3.9 ms, against 2.1 for a048044. An unsafe build that ignores pending keys has 1.89 ms, so the rest is the wait for followers.
Their 8 CPUs were 10% idle, against 24%. Applying entries has grown from 16% of their samples to 24%, most of it in `executeRequest` (8% to 15%). That is the next thing to optimize.
With 8 CPUs and a steal of 1.5 to 1.7 the followers fell behind: the read p99 was 0.8 to 2.3 s, and in one run 73,971 reads failed. With 9 CPUs and a steal of 1.0 it was 86 ms. a048044 had 14 ms at a steal of 3.7.
