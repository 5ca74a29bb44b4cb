# Empty nodes refused another `replica_count` after a failed `init`

**Found by** a model tester of the [check of `replica_count`](replica-count-edit-accepted-after-drain.md). `init` timed out, because the disk of one of four machines was stalled.
With that machine removed from the cluster file, the others refused to start and advised `leasekv member`, which needs an initialized shard. a048044 and 199cdc2 start.

**Cause.** The first step of `init` stores the hash of the founders. `CheckStoredSettings` ignores it on a node that was never activated, but `checkReplicaCount` did not.

**Fix.** Both checks use `AreSettingsFixed`. The next `init` replaces the hash.

**Test.** `TestReplicaCountCanBeEditedAfterAFailedInit`, on real processes.

**Cost.** None.
