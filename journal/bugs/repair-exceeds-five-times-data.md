# A repair needed more than five times the data on disk

**Found by** a model tester of storage.

**Symptom.** A node that was killed late in a snapshot and then had to recover failed with `ENOSPC` at every start.

**Cause.** The repair copied the log before the abandoned snapshot and the spare segments were deleted.

**Fix.** They are deleted first, unless damage means that they must be set aside.

**Tests.** `TestRepairUsesSpaceOfAbandonedSnapshot`. The tester's script passes, with the boot record deleted so that it still causes a repair.

**Cost.** None.
