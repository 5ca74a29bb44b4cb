# Dial took a foreign cluster that answered faster

Found by a model tester of the clients. With 300 ms of lag on the intended cluster, one foreign address of three decided.

**Cause.** The comparison of the addresses ended 200 ms after the first answer.

**Fix.** `Dial` waits 5 s, or 1 s once a majority of the addresses agrees. No finite wait tells a slow address from a dead one, and requiring all answers, or a majority, would keep applications from starting while two of three seed machines are down. `ClusterID` needs no wait to exclude a foreign cluster.

**During an outage.** With two intended addresses down, the foreign one still decided. But that cluster does not list the two in `CLUSTER NODES`, as the intended one would. So `Dial` fails if a majority of the addresses are silent and no members.
Members that are down never cause that. With `ClusterID`, the rule applies only to a cluster that holds a backup. The five examples took the first answer even without an outage, and now accept only a cluster that most seeds belong to, or the only one that answers if that cannot be decided.

**What remains, and why.** Take the addresses A and B, where A is silent. In run 1, A is retired and B intended. In run 2, A is intended and B foreign. The client receives the same bytes, nothing favours either address, and run 1 is a healthy cluster that must be usable.
With aliases, no member list names A, so run 1 may as well have a member at A that is down, and any number of such addresses.

If all addresses lead to the foreign cluster, as after their reuse, the client gets exactly the replies of a correct setup, so only `ClusterID` or `Incarnation` can help.

**An attempt that failed.** A build refused to start if any silent address was no member. `dial_takes_foreign_cluster_in_outage` passed, but `TestDialRefusesAClusterThatLacksASilentMajorityOfTheAddresses` failed for healthy clusters with one retired address.
Replacing one seed machine would then keep every application from starting, while aliases and reused addresses would still mislead it. A record of former members cannot prevent that, because clusters have kept only their recent ones.

**The incarnation is now required.** Since no rule on addresses can be right in both runs, `Dial` and `gateway --seeds` fail without one, and print the one that the addresses report. A machine's gateway takes that of its supervisor. The pin also works at a gateway's address, through its `upstream_cluster`.
The rules above on silent addresses, members and nearby ports were deleted; a0636d5d has them. With `AllowAnyIncarnation`, only the addresses that answer within 1 s of the first are compared. The examples for Redis libraries keep their own comparison.

**Tests.** `TestDialWithoutAnIncarnationUsesNoCluster`, `TestDialAcceptsOnlyThePinnedIncarnation`, `TestGoClientOfAGatewayRefusesTheFeedAndAnotherCluster` and test/stockclients/seeds_test.go.
