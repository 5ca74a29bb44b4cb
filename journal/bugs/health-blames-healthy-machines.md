# Health output blamed machines that were not at fault

**Isolated followers.** While a leader was silent, its followers were reported as isolated for 8 s. They exchange reports of that silence, but those did not count as messages, because the election rules must ignore them. They are now a signal of their own, which only the health output reads: `TestFollowersOfASilentLeaderHearEachOther`.

**Replaced writes.** A zone that was cut off under load and then lost power warned of replaced writes until an operator deleted files. A node cannot know after a power loss whether it had seen their commit. But a write is acknowledged only once a majority knows of its commit, and such a node follows no leader that lacks it. So voters that have run since before the write, and that meet every majority, prove that it was never acknowledged.

Putting that evidence into the answers to probes was considered. The node truncates before all answers have arrived, so it would have needed further probes and state in the core. Instead each node reports since when it has followed a leader, and the supervisor deletes the files that this disproves. If a majority has restarted, the warning stays: `TestSupervisorDeletesOnlySavedWritesThatAMajorityDisproves`.

**Two reports that were no bugs.**

- Shards passed 6,000 terms after two machines were killed during a rolling restart. We suspected a loop of elections, and 17 attempts did not reproduce the report. By reading, it is one election: a restarted voter that has not heard from every other skips 4,096 to 8,192 terms, on purpose.
- A read through a gateway succeeded with every node paused for longer than the lease. With open grants it did so in 3 of 3 runs, and in none of 3 with closed grants or with the other gateways paused. So the services had confirmed it with a round, and no lease was used. `TestCallsEndAtTheirDeadline` now pauses those gateways too.
