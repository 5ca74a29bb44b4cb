# The archive claimed writes that a shard had lost

A model tester of the archive lost a shard while the archiver was stopped, and restored it from the archive. `export` of a time after the lost debit then succeeded without it.

The restored feed ended exactly at the archiver's cursor, and its new history began only with the next write, so the chain continued.

A raw feed read returns the key of the shard's epoch, and a chain ends when that changes. An early stamp alone would miss a shard that was restored without any record.
A page whose records belong to two histories also ends the chain.

Tests: `TestNewEpochWithAnUnchangedFeedIsAGap`, `TestPageWithTwoHistoriesIsRefused`.

## Archivers and nodes of 0.4.0

They state no epoch, so their chain continues across the restore. But the first write after it begins a new history, so a record that the chain gets after an interruption proves that none occurred in it.
The reader therefore refuses the times between two complete reads over 2 s apart, unless a later segment has a record of that chain. A feed that was empty has no history to compare, so its interruption stays refused.

Tests: `TestArchiveOfRelease040RefusesTheTimesThatAShardRestoreMayHaveDropped`, `TestLaterRecordOfRelease040ProvesThatAnInterruptionHasNoGap`. With a cluster and an archiver of 0.4.0, the tester's export was wrong before, and refused in 3 of 3 runs.
Cost: Without any restore, the times in which such an archiver or a shard was stopped are refused until each shard's next write, or [its first epoch](archive-refuses-interruption-of-idle-shard.md), is archived.

Open: A restore waits one `election_timeout`, so only a setting below 2 s, as in the test profile `fixed-1s`, lets it fit between two reads. Ordinary reads are a second apart, so their headers are then the same.

**No fix exists for those archives.** In run A, a shard is idle between two reads. In run B, it takes a write, is lost and is restored between them. Both reads return the same cursor and nothing else, and neither shard is written again.
The archives are the same, so a reader that refuses B refuses every time after the last write of any shard, which includes the time just before a disaster.
A limit of 990 ms instead of 2 s was tried. It refused B, and also the intact archives of `TestMoveInAnArchiveOfRelease040IsFollowed` and `TestLifetimesElapseWhileAShardOfRelease040Answers`.
`TestKnownIssueArchiveOfRelease040HidesAShardRestoreWithinTwoSeconds` shows the bug.
