# A restore during an upgrade could still erase limits

**Found by** a model tester of the fix for [restored shards](restored-shard-erases-limits.md). One machine ran 0.5.0 and two ran 0.4.0, of which one failed before the first election. A debit of 400 then turned a limit of 1,000 into a plain balance of 600.

**Cause.** `restore` always sent the data to the preferred leader, and a node of 0.4.0 starts every imported epoch at feature version 0.

**Fix.** `restore` and `recover --start-empty` prefer a voter that accepts a feature version. A shard whose voters all run 0.4.0 still has the bug of that release.

**Test.** `TestEpochWithoutALogStartsAtTheCommonVersionIfAnyVoterIsUpgraded`.
