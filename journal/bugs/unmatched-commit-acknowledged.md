# Followers acknowledged entries that they did not hold

**Found by** a model tester of the documented limits. After a rollback, two holders of the erased entries returned, and a debit was acknowledged although only the leader had it.

**Cause.** A follower reported its commit index as matched without comparing terms. Where the logs did meet, it panicked at the truncation, or a snapshot or the state comparison replaced the only copy.

**Fix.** A follower reports only what it has matched. Any position from a leader that contradicts its commit puts it into a conflict: it keeps its data, sends nothing, and `status` fails with both positions.
Under load the leader's log is compacted within seconds, so the follower sees only a snapshot. The registry therefore records the start of each unverified term, the only index at which histories can part.
The conflict is not stored, because the next append or snapshot shows it again.

A node that restarts does not know that its last batch was committed. That batch is then indistinguishable from the uncommitted end of any deposed leader's log, and is replaced.

**Tests.** `TestFollowerAcknowledgesNoEntryThatItLacks`, `TestConflictingNodeKeepsItsLogAndStaysOut`, `TestSnapshotDoesNotReplaceConflictingCommit`, and `TestHoldersOfErasedWritesKeepThem` in the simulator. The case passes on real processes, with the rollback hidden from the checks of storage.

**Cost.** A few comparisons for each append, and up to 64 positions at the end of the registry, which a048044 ignores.
