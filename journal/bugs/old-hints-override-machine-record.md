# A process that was never stopped overrode the machine records

**Found by** a model tester of the [machine records](foreign-majority.md).

**Symptom.** One node was paused, and replaced in a second `init`. The other two later started on their first directories, with intact records. When the paused node resumed, they served the old balance.
One shard that had lost its records likewise made the other shard serve its old directories.

**Cause.** Any leader hint of the directory's origin overrode the record, however old, and of whichever shard.

**Fix.** Only appends from the leader of the node's own shard override it, and only once they have arrived in one term for two election timeouts. A leader without a majority releases sooner, even if it was frozen with its clocks.
The same rule replaces the override by witnesses in a cluster without an origin.

**Tests.** `TestRunningNodesOfAnEarlierInitDoNotOutweighTheMachineRecordsOfAMajority`. On real processes, both cases are refused. No leader with frozen clocks was run.

**Cost.** A minority with a wrong record rejoins two election timeouts later. A majority with wrong records needs `recover --force`, even if the other shards serve.
