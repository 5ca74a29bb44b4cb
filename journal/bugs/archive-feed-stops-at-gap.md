# `archive feed` ended silently at a gap

A model tester of the archive ran `archive feed --from T` after a restore, and after an outage of the archiver. It exited with 0, without the later records.

It followed only the chain of the base before T, and `latest` accepted a chain that had ended. After a restore, each shard's first write began a history, and so a gap without any fault.

The command fails if a chain has ended, and prints the time up to which it is complete. The first leader of an epoch appends an entry with only a stamp, so the history begins before the archiver's first base.

Tests: `TestChangesUpToLatestRefuseAGap`, `TestNewEpochBeginsItsHistoryWithoutAWrite`, `TestGapSeparatesRestorableTimes`.
Cost: One entry for each shard and epoch.
