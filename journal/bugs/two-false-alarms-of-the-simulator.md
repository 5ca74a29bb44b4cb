# Two false alarms of the simulator

Both appeared once in 480,000 seeds at 8657d99f. The product is unchanged.

| Seed | Report | Cause | Change |
|---|---|---|---|
| 1000090435750 | A deferred read lacked an entry that its leader had committed before the read arrived | Every announcement of that commit was lost, and the leader released. It then answered as a follower, after both other voters had reported earlier commits. Nobody had applied the entry, so the reply was linearizable | The check of pending entries applies only to the replies of a leader. All replies are still checked against every value that a client has seen |
| 1000090471116 | A committed entry was replaced | The shared log was rolled back at block level. The node noticed that from its boot record, but its disk was full, so it could not store its recovery. The simulator then cut the power, which erased the record. That is the first known issue: a rollback with a reboot, while the other holder is unreachable | This fault allows no reboot until a process has loaded. The same seed then shows that the record survives three failed starts |
