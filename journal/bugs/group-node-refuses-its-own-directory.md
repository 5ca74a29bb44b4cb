# A configuration group of another size than `replica_count` cannot restart its nodes

**Found by** a model tester of the configuration group, and by `TestWritesOfRemovedNodesCanBeBroughtBack`, which failed 9 of 109 runs on busy CPUs.
After `adopt` of a cluster with five voters, or a `recover` on two machines, each restarted node of the group exited with `replica_count is 3 instead of 5`.

**Cause.** `checkReplicaCount` infers the original `replica_count` from a node's initial members. The group starts with as many members as there are machines for it.

**Fix.** The check skips the group's nodes. The shards' nodes on the same machine still reveal an edit.

**Test.** `TestWipedMachinesThatKnowNoSurvivorJoinARecoveredGroup` restarts all machines of a group of four, and changes a setting.
