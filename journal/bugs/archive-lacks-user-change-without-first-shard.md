# A change of users got no base while the first shard had no leader

**Found by** a model tester of the operator's tools, by reading.

**Cause.** [Only the first shard with slots](archive-restores-removed-user.md) provided that base. A restore of the latest time then had the other shards' later writes, but the earlier users, including a removed one.

**Fix.** For each 5 s in which no base with the change is stored, the base of one more shard becomes due.

**Test.** `TestChangedUsersGoIntoABaseOfAnotherShardIfTheFirstProvidesNone`.

**Cost.** One more base for each 5 s that the first one takes. Until one is stored, a restore has the earlier users.
