# One machine on an old directory kept Go applications from starting

Found by a model tester of the client fixes. After a restore, one of three seed machines restarted on its previous directory. The cluster served, but 6 of 6 calls of `Dial` with `ClusterID` failed. All succeeded with a048044.

**Cause.** To refuse a restored copy, `Dial` failed at any second origin, even that of a member that serves nothing.

**Fix.** After such a conflict, `Dial` with `ClusterID` asks the addresses again. It succeeds if a majority return a slot map, all of those have one origin, and each lists every address that refuses the map in `CLUSTER NODES`.
The slot map cannot show that membership, because it omits unreachable members. A plain majority was rejected, because two retired seeds could hold a copy.

**Test.** `TestDialIgnoresAnotherOriginOnlyAtAMinorityOfMembersThatAreCutOff`. On real processes, 6 of 6 applications start.

**Cost.** A second round of queries, only after a conflict. `Dial` still fails until the stale node reports that it is cut off, or if `Addresses` spells its host differently from the cluster file.
