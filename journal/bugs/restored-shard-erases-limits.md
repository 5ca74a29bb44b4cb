# A restored shard erased limits and missed the feed while a member was down

**Found by** a model tester of backups. A follower's machine failed while `restore` waited for the first election. A debit then erased its card's limit, and after a change of the shard count it had no record in the feed.

**Cause.** The epoch began at the feature version of the empty seed, 0, and a leader raises the version only while every member responds.

**Fix.** `restore` and `recover --start-empty` give the seed the highest version that all fenced members support. `restore` refuses members of 0.3.0 for a backup with a configuration document.
A shard that a plan adds still starts at version 0. It gets data only by move steps, which wait for their version.

**Tests.** `TestNewEpochServesEveryCommandWhileAMemberIsDown` compares replies with an unrestored twin, and reads the feed. The simulator checks the version of each restored seed.

**Limit.** A seed of 0.4.0 rejects the new parameter, so it does not get it, and keeps the bug.
