# The archive refused correct times of an idle shard

**Found by** a model that checked [the refusal of unproven times](archive-hides-gap-after-shard-restore.md), before any release had it. With only current nodes and archivers, a 3 s restart of the archiver left a permanent gap, and `archive feed` across it failed.
An archive of 0.4.0 got such a gap at each restart and outage after which one shard had no write.

**Cause.** The reader recognizes a read of 0.4.0 by its log time of 0, which a shard without any write reports too. And only a later record could clear an interruption.

**Fix.** The writer stores a log time of at least 1 ns whenever the node has stated an epoch. A read with the key of the epoch of `init` clears all earlier interruptions of its chain, because each restore and recover ends that epoch.

**Tests.** `TestInterruptionOfAShardWhoseLogTimeIsZeroIsNoGap`, `TestEpochOfInitProvesThatAnInterruptionOfRelease040HasNoGap`. On real processes, both archives have one interval again, that of 0.4.0 after the upgrade.

**Cost.** An idle shard that a restore, a recover or a growth has founded, or that no upgraded archiver has read, keeps the refusal.
