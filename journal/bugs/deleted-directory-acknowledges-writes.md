# Nodes acknowledged writes into deleted files

**Found by** a model tester of failures reported for other systems.

**Symptom.** The files of two nodes of three were deleted while they ran. They stayed healthy and acknowledged a debit, which a restart lost.

**Cause.** The log is written through an open descriptor, and names were checked only at a start.

**Fix.** A batch is acknowledged only if its segment still has a link after the sync. Each second a job also checks the other segments and the snapshot, and ends the node if one is gone. A missing manifest or stamp is written again.

**Tests.** `TestWriteIntoDeletedSegmentFails`, `TestVerifyFilesReportsLostData` and the simulator's `file-deleted-while-running`. The tester's script passes.

**Cost.** One `statx` for each batch, and one for each file each second. If only older files are deleted, the node acknowledges for up to one more second.
