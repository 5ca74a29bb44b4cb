# recover spread the state of a corrupted node

**Found by** a model tester of backup and restore.

**Symptom.** All three nodes were recovering with equal logs, and the first had a flipped bit. Its balance became the shard's.

**Cause.** The seed was chosen by log position alone.

**Fix.** The inventory has the checksums and state hashes of up to 511 entries around the applied index. The load records the hashes, because restarted nodes stop at different indexes.
A node that differs from a majority is never the seed. A difference without a majority, or between committed terms, is an obstacle. Nodes whose windows do not overlap are not compared.

**Tests.** `TestRecoveryAssessment` and `TestInventoryHasTheHashesOfReplayedEntries`. The tester's script reads the majority's value.

**Cost.** An inventory is up to about 50 KiB larger.
