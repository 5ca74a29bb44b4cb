# A client took another cluster on the same machines

**Found by** a model developer, as the cost of [accepting moved seeds](client-refuses-moved-seeds.md).

**Symptom.** Two clusters shared three machines. Two addresses led to the intended one, which was down, and one to the other. The Go client and all five examples took the other, which approved a debit of 60 on a balance of 40.

**Cause.** Any silent address on another machine of the answering cluster counted as a node that may have moved.

**Fix.** Its port must also differ from a member's by less than the number of members. A generated file gives N nodes N consecutive client ports, and `member` takes the lowest free ones.
A second cluster on those machines needs another range.
A model tester still got the approval from a cluster of 24 nodes whose range followed that of the intended three. So no address counts as moved while each of N members has a peer port N above its client port, as in a generated file.
A removal changes N, and a new node gets adjacent ports where they are free. Both rules work with released servers.

| Alternative | Why not |
|---|---|
| Refuse all moved seeds | Growing from three machines to six moves half of the nodes, so this is common, and a048044 promises that one current member suffices |
| Nodes list their former addresses | They keep only eight of their own shard, for 30 days, and none that a048044 removed |

**What remains, and why.** Cluster X is created with the addresses A, B and C, and `member grow` vacates B and C. In run 1, a client of X starts with A, B and C, which must work.
In run 2, cluster Y is then created at B and C and goes down, and a client of Y starts with the same addresses. X has the same state in both, and the client receives the same bytes, so no history in X could tell them apart.
The rule is coarser than that bound: if the members of X have changed, or its file was not generated, it also accepts nearby ports that X never used, as with ports chosen by hand, or a cluster of less than a third of X's size just below X's range. `ClusterID` excludes all of these.

**Tests.** `TestDialAcceptsSilentAddressesOnOtherMachinesOfTheCluster`, `TestDialRefusesNearbyPortsOfAClusterThatIsAsGenerated`, `TestForeignClusterOnTheSameMachinesIsNotUsedDuringAnOutage` and `TestGeneratedForeignClusterWithNearbyPortsIsNotUsedDuringAnOutage`. On real processes with adjacent port ranges, none of the six clients gets an approval, and all still start after `member grow`.

**Cost.** A client does not start if most of its addresses have moved and no member has a port near theirs, as can happen with ports chosen by hand or `member --base-port`.
Nor does it if most of them never were members of a generated cluster, as when it lists port 7000 for every machine. The error names the addresses to remove.
