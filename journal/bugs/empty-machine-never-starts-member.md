# A joined machine without data never started its member

**Found by** a model tester of the operator's tools. After a majority had lost its disks, `recover` waited for a node that its supervisor did not know of.

**Cause.** That machine's cluster file listed only empty nodes. An empty node adopts no layout without a leader, so it could not pass one on.

**Fix.** A supervisor without nodes also uses the [layouts that peers have stated](recover-replaces-moved-shard.md) to an empty node. Other supervisors do not, because a leftover machine of an earlier `init` would then stop their nodes.

**Tests.** `TestEmptyJoinedMachineFindsItsNodeThroughAnEmptyMember`, on real processes.

**Cost.** A supervisor without nodes sends one more query every 500 ms.
