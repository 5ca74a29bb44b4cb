# A restore discarded its data for an older copy

**Found by** a model tester of the operator's tools. The source of a move was recovered from a log that lacked it, and the target was restored from a current backup or archive. `restore --shard` succeeded, and the moved slots had their state from before the move.

**Cause.** Restored slots had version 0, so they ranked below every other copy.

**Fix.** They keep the version of the backup's slot table, or of the archive's last `slots-in`, if that is of the same incarnation. The restored shard also takes the slots that it had in the backup, if only older copies are left.
Equal versions mean that the backup precedes the move. The [later of the two](recovery-cannot-prove-slot-move.md) then wins.
If no machine remembers the move, the former owner already serves the slots. `restore` then fails and names them.

**Tests.** `TestEveryRecoveryServesTheNewestCopyOfAMovedSlot`, `TestRestoreNamesTheSlotsWhoseMoveOnlyTheBackupRecords` and `TestRestoredCopyIsSelectedOnlyWithAHigherVersion`. The simulator runs the ranking, but no restore.
