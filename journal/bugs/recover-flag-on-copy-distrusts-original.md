# `--recover` on a copy put the original into recovery

**Found by** a model tester of the fix for rollbacks.

**Symptom.** Copies were opened with the flag on the hosts of a live cluster. At its next restart, every node recovered.

**Cause.** A copy shares the boot record of its original, and the flag marked that record as outdated.

**Fix.** The mark names the path of the directory, and is not set for a recognized file copy.

**Tests.** `TestRecoveryOfCopyLeavesOriginalIntact` and `TestRecoveryOfMountedSnapshotLeavesOriginalIntact`. The tester's script passes.

**Cost.** None.
