# Slot maps listed a dead follower as healthy

**Found by** a model tester.

**Symptom.** `CLUSTER SLOTS`, `NODES` and `SHARDS` showed a killed follower like a running one, so clients that read from replicas kept choosing it.

**Cause.** Only a substitute published unreachable nodes.

**Fix.** A leader publishes the followers that have been silent for five silence timeouts, 2 s by default, in the hint of the substitute. `SLOTS` omits them. `NODES` and `SHARDS` mark them
as failed instead, so that a client still knows a node that returns and becomes the leader.

**Tests.** `TestLeaderListsFailedFollower` and `TestMapsShowFailedFollower`. On real processes, the nodes of both shards showed a kill after 2.6 s and the restart after 0.4 s.

**Cost.** One flood of a hint when a follower fails or returns. Earlier releases read it as the end of a substitution.

The redirects of a shard's last survivor are [a separate bug](survivor-redirects-to-dead-node.md).
