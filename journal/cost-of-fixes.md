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
