# One comparison for each voter

This continues [slow-leaders.md](slow-leaders.md).

## Problem

A leader that paused for 2 s and ran for 20 ms kept its shard for 14 to 34 s, longer than a dead one. It sampled its latency as it resumed, before its late heartbeat
was timed, so most samples showed the fast round before the pause. The followers' reports were also too old to count by then.

The policy had grown five searches for a successor, each with its own timers: a slow leader, a stalled commit, undelivered entries, congestion and a stalled snapshot.

## Design

`computeAdvantage` compares one voter's score, its estimated time to commit, with the history of the leader's. The result says whether it takes over by a transfer or by a release.

- Pauses are part of the leader's score. They are recorded as intervals, because samples miss them.
- The wait for undelivered entries counts as a round trip. With that, one rule covers very long round trips, congestion and links that drop large packets. Their three timers are gone.
- A follower sends its first report without waiting for a heartbeat, and the transfer of a pausing leader waits for no acknowledgement. Both fit into 20 ms.

A voter that reaches another majority is still a condition and not a number: the leader cannot estimate a commit over links that it does not have.

Simulated seconds until a successor acknowledged a write, worst of 12 seeds. The leader ran for 5 ms between pauses before, and for 20 ms after.

| Fault of the leader | Default, before | After | `fast`, before | After |
|---|---|---|---|---|
| Lag of 300 ms | 3.7 | 3.7 | 3.6 | 1.3 |
| Pauses of 500 ms | 4.1 | 3.2 | over 60 | 1.1 |
| 800 ms | over 60 | 3.3 | over 60 | 0.9 |
| 2 s | over 60 | 4.1 | 14.1 | 1.1 |
| 3.4 s | over 60 | 6.9 | 2.3 | 1.1 |
| 6 s | over 60 | 6.1 | 2.3 | 1.1 |

In 6,000 runs with a slow leader or a faulty minority, neither policy missed a time limit. The old one held 10,651 terms and the new one 10,660.

On real processes, pauses of 2 s and 3.4 s ended the leadership after 4.1 s and 6.9 s.
With the timing of `fixed-1s` and pauses of 340 ms, 0.3.0 kept its leader for all 15 s of three trials, and a limit of 2.4 s replaced it after 2.9 s. The limit is now at most one election timeout, which takes 1.5 s in the simulator.

## What failed

| First version | Found by | Change |
|---|---|---|
| Pauses counted within a fixed window | Pauses of 4.5 s never shared one | A pause also counts if the next follows it closely |
| A single pause counted half | A clock step of 5 s ended the term | It must exceed half an election timeout by 300 ms |
| One report allowed a release | The prompt first report arrived just after a partition healed | The reports must have begun 400 ms earlier |
| A slow majority allowed a release | A leader that had only lost its majority gave up its lease early | The link to that voter must be slow too |
| Any fast report counted against a pausing leader | A lag on all nodes met reports from before it | The report must answer a round sent after the first pause |
| That first pause was the oldest in a window of 600 ms | At 64 shards, a lagging machine failed 1,444 debits. An answer takes two iterations of a lagging leader, so it never counted, and the rule of 2.4 s applied. On an idle host it often takes one | The first pause of the whole series counts. With the next row, no debit failed, and the slowest took 1.4 s instead of 3.1 s |
| Followers reported only on request | A lagging leader was replaced after 1.27 s in the simulator, and a dead one after 1.07 s | With `fast`, a late or missing heartbeat starts the reports: 0.98 s |
| Pauses counted until the last was 3.6 s old | A handover 3.5 s after a lag of all nodes, when the followers' slow reports had just expired | The last pause must be recent |

## Peer health

Seven sets of nodes with times became the signals of `peerTable`, and the leader's probes, reports and checks of a follower became `followerHealth`. Both are in one row for each peer.
The signals outlast terms and cover nodes that are no members, while a leader resets the measurements.
