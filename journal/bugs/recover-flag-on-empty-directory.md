# An empty mount point used up `--recover`

**Found by** a model tester of the documented limits.

**Symptom.** The start with the flag ran before the restored volume was mounted, and succeeded. The next start had the volume but no flag, and a debit was lost.

**Cause.** The flag was ignored on an empty directory. The simulator had found this, and had been changed to repeat the flag.

**Fix.** `node` refuses a new ID on a directory that has never held data. `machine` refuses the flag if no node has files or a node's directory is empty. It lets nodes without a directory store the ID, since they were added after the snapshot. The simulator drops the flag after the first start that succeeds.

**Tests.** `TestRecoveryIDNeedsData`, `TestRecoverFlagNeedsAnIDAndData` and `TestReturnToRolledBackDirectoryKeepsRecoverFlag`. The tester's script passes with an ID.

**Cost.** A leftover flag must be removed when a disk is replaced. The error says so.
