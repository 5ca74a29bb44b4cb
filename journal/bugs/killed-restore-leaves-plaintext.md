# A killed restore left unencrypted data

A model fixer took this from the caveats of the archive's guide. After SIGKILL, `leasekv-restore-*` in `--work-dir` held all keys, even of an encrypted archive.

The replayed shards were named files, which only a deferred call removed.

They are now unlinked at their creation, like the archive's other temporary files, and are read through `/proc/self/fd`. Directories of earlier releases are not deleted, because a running restore may own one.

Test: `TestReplayedBackupLeavesNoFile`.
Cost: One file descriptor for each replayed shard.
