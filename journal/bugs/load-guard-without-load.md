# A slow winner kept its shard, because it took its predecessor for overloaded

**Found by** the simulator: seed 2000002073573 with `--sequencing` at 70817fa6 had no lease 5.65 s after its majority had reconnected. A checker found the second cause with a scenario.

**Cause.** A new leader inherits its predecessor's last reported latency as its [load guard](../slow-leaders.md), and for a minute counts only five times that value as slow. Two reports showed no load:

| Report | Fix |
|---|---|
| In that seed, the predecessor had been fast for 5 s. Its last report, 68 ms, was a mean that still covered an earlier fault. It then sent appends without a report for 1.7 s, but its followers kept the value | An append without a report erases the earlier one |
| A leader that could send but not receive reported the age of its unanswered round | A leader that is isolated reports the least latency |

The winner's round trip of 310 ms exceeded that seed's lease, so it had none. A leader of 0.4.0 still sends the second kind of report.

**Cost.** None was measured. With six kinds of lag that follow the leadership, three timings and 12 seeds of 100 s each, the number of elections did not change.
A guard is still inherited while the predecessor's slow period is within its window of 3.5 s, as intended.

**Test.** Each case of `TestSlowWinnerHandsOverUnlessItsPredecessorWasOverloaded` fails without its fix. The seed passes. Neither cause was shown on processes.
