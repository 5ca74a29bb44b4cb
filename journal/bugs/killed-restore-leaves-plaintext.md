# A killed restore left unencrypted data

A model fixer took this from the caveats of the archive's guide. After SIGKILL, `leasekv-restore-*` in `--work-dir` held all keys, even of an encrypted archive.

The replayed shards were named files, which only a deferred call removed.

They are now unlinked at their creation, like the archive's other temporary files. Directories of earlier releases are not deleted, because a running restore may own one.

Test: `TestReplayedBackupLeavesNoFile`.

**Later,** a model checker found that a file for each shard doubled the descriptors of a restore: 64 shards failed under an `RLIMIT_NOFILE` of 120, where 90 had sufficed. The shards are now sections of one file for each concurrent replay.
Test: `TestAssembledBackupNeedsNoDescriptorForEachShard`.
