# `kill -9` and a reboot stopped a shard until `recover`

**Found by** a model tester of the fixes for rollbacks.

**Symptom.** All nodes were killed during a write that followed 400 ms without writes, and started with an empty `/dev/shm`. Some shards never served again (B2, B7).

**Cause.** On ext4, a write of a killed process can set the timestamp of the segment and store no data. The node then suspects a rollback. The nodes of a shard write at the same time, so a majority can, and such a majority does not clear itself.

**Fix.** If no synced batch or earlier announcement is younger than 125 ms, the goroutine of a write first puts the time into the label. A modification up to 250 ms after that time is explained.
The label needs no sync: ext4 and XFS commit metadata in order, so a durable timestamp implies the earlier label. Letting the majority clear itself was rejected, because it serves stale data after a restore on every holder.

**Tests.** `TestInterruptedWriteThatKeepsOnlyItsTimestampCausesNoSuspectedRollback`, `TestAnnouncedWriteDoesNotExplainALaterRestore` and `TestWriteAfterAnIdlePeriodIsAnnouncedInTheLabel`. The simulator announces no writes.
Before the fix, 17 kills of 12 shards of three nodes stopped one shard, and 10 kills of 16 shards of one node stopped three. The shutdown ioctl stopped none, and XFS showed none.
A script that aims the kills stopped a shard at its first restart, and none in 30 restarts of eight shards after the fix.

**Cost.** One `fsetxattr` before a write that follows an idle period, and none under load. A restore in place within 250 ms of the announcement goes unsuspected if it erases only batches that the label lacks.
late-write-kill-with-lost-voter.md describes what remains.
