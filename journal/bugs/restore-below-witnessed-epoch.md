# Witnesses suspended a shard that had just been restored

**Found by** a model tester of the machine records.

**Symptom.** In a cluster that 84f4b83 created, quick restores put a shard's epoch ahead of the clock. After a restart of all nodes and the loss of that shard's machine records, `restore --shard` timed out, with its nodes suspended.

**Cause.** Without an origin, only the witnesses store the epochs of other shards, and the inventory omitted them. So `restore` chose a lower epoch.

**Fix.** The inventory includes the witnessed epochs.

**Tests.** `TestInventoryHoldsTheWitnessedEpochAfterARestart`. On real processes, the restored shard serves.

**Cost.** None.
