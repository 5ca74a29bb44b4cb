# A node that had recovered did not store its removal

**Found by** a model tester of the [notices to removed voters](rollback-across-promotion.md). Node 3 recovered from an empty directory, and was removed in the same term.
After a restart it formed a majority with a rolled-back node 2, and they returned a balance of 100 instead of 40.

**Cause.** A removed node stores that it is recovering. It still had the index that had ended its earlier recovery, so the new one ended before it was written.

**Fix.** Storing the removal clears that index. A removed node accepts no append that could set it again.

**Test.** `TestEarlierRecoveryDoesNotUndoAStoredRemoval`. On real processes the two nodes now refuse the read.

**Cost.** None.
