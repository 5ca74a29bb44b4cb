# restore chose too low an epoch while the other shards loaded

**Found by** a model tester of backup and restore.

**Symptom.** A shard's epoch was ahead of the clock. `restore --shard` ran just after a start of the machines, and never ended, because the other shards' hints suspended the restored shard.

**Cause.** A loading node supplied the origin, but was not asked for its leader epochs. `recover` had the same fault.

**Fix.** If only loading nodes have data, both commands wait for the first. The epoch also exceeds the one that the layout's revision names, which the tester saw violated once after a restore into empty nodes.

**Tests.** `TestLeaderEpochsAreFetchedAfterTheLoad` and `TestEpochExceedsThatOfTheRevision`. The tester's script passes, also without [machine records](foreign-majority.md).

**Cost.** That wait.
