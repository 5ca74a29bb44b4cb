# An undone removal left a shard without a slot table

**Found by** a model tester of the operator's tools. After the cluster's first move, "Undoing a removal by recover" ended without a reassignment. `export` failed from then on, and a move back to the shard revived a deleted key.

**Cause.** `recover` and `adopt` took a shard without a slot table and without a recorded version for one that had not been given its table yet, although another shard had completed a move.

**Fix.** Every shard gets its table before the first move, so one move in any table proves such a log outdated. `recover` then gives the shard a table with disabled slots, which needs no group. `adopt` records that it needs a reassignment, and no move starts before that.

**Test.** The procedure "recover and adopt" of `TestEveryRecoveryServesTheNewestCopyOfAMovedSlot`.
