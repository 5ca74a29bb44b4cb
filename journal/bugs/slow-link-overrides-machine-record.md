# Appends on a slow link overrode the machine records

**Found by** a model tester of the [fix for delayed appends](delayed-appends-override-machine-record.md).

**Symptom.** Two nodes started on the directories of an earlier `init`, whose leader still led. It got 250 writes and was paused, while its appends crossed a link of 1.2 kB/s for 26 s. The nodes then served the old balance (P2).

**Cause.** Each append counted for up to one heartbeat interval, but a leader without a majority also sends one for each batch of writes.

**Fix.** Only appends without entries count. A leader sends one in each heartbeat interval, also under load.

**Test.** `TestOnlyHeartbeatsCountAsLeadership`. On real processes the read was stale in three of three runs, and is now refused.

**Cost.** None beyond that of the earlier fix.
