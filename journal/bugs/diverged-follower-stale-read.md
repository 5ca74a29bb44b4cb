# A holder of erased entries served stale reads

**Found by** reading the code, by a model tester; reproduced in a unit test. After a missed rollback, a follower of the old history answered reads without a leader.

**Cause.** A query compared only commit indexes, and those of the new history were lower.

**Fix.** An answer counts only if its position agrees with the node's committed entries.

**Tests.** `TestQueryIgnoresCommitOfAnotherHistory`. It was not run on real processes.

**Cost.** None.
