# The archive confused two moves with one ID

**Found by** a model tester of the operator's tools, by reading. It was not reproduced on real processes.

**Cause.** The ID of a move exceeds those in the configuration and those that its two shards know. After a `recover` of the configuration group, two other shards can have used it.
The archive found the target of a move by its ID alone, so a replay would follow the slots to the wrong shard, and omit their later writes.

**Fix.** It uses the ID and the slots. The IDs of the moves of one slot increase.

**Test.** `TestMovesWithOneIDLeadToTheirOwnTargets`.
