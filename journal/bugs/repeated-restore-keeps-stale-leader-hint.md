# A second restore within a minute reused the epoch

**Found by** a model tester of backup and restore.

**Symptom.** Redirects kept naming a leader from before the second restore, even after it had failed.

**Cause.** The empty members remembered no epoch and the clock gave the same one, so the new terms were below those of the hints.

**Fix.** The epoch also exceeds that of the shard's leader hint on other nodes.

**Tests.** `TestRepeatedRestoreOfAShardRaisesItsEpoch`. The tester's script passes.

**Cost.** Up to eight more queries.
