# No client started after the cluster had grown

**Found by** a model tester of the [comparison of seeds and members](go-client-dial-accepts-foreign-cluster.md).

**Symptom.** `member grow` from three machines to six moved two of the three seed nodes. No machine was retired or down, but the Go client and the examples refused to start.

**Cause.** The former addresses were silent and not in `CLUSTER NODES`, which counted as evidence of a foreign cluster.

**Fix.** A silent address is no evidence if its host is another machine of the cluster that answers. The examples then wait 2 s for a conflicting answer.
The responding node's own host does not count, or two clusters on one host could not be told apart.

**Tests.** `TestDialAcceptsSilentAddressesOnOtherMachinesOfTheCluster` and `TestStoreStartsAfterMostSeedsHaveMovedOffTheirMachines`. The tester's script passes.

**Cost.** A foreign cluster on the same machines, [with nearby ports](dial-takes-cluster-on-same-machines.md), is accepted while the intended addresses are down, unless `ClusterID` is set. It sends the same replies as a cluster whose nodes have moved.

**Later.** A client still refused if most seeds were on retired machines. That ended when it had to name its incarnation, and no longer counted addresses.
