# Clients took their own cluster for a foreign one during a failover

**Found by** a model tester of the [rule for moved seeds](dial-takes-cluster-on-same-machines.md).

**Symptom.** The leader and a follower of five nodes were killed, and were two of three seeds. Until the election, `Dial` failed with `ErrWrongNode`, and three examples did not start, although reads were available.

**Cause.** Clients rely on `CLUSTER NODES` to list every member. While a shard had a substitute, it omitted the unreachable ones, as `SLOTS` and `SHARDS` do.

**Fix.** `NODES` marks them `fail`, as it does a dead follower. The supported libraries route by the other two, which are unchanged. Nodes of earlier releases still omit them.

**Test.** `TestMapNamesSubstituteOfAnotherShardAndOmitsUnreachableNodes`, which now requires the omission from `SLOTS` and `SHARDS`. On real processes, all six clients started in three of three runs.
