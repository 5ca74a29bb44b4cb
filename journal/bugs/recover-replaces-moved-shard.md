# `recover` and `restore` replaced a working shard that had moved

**Found by** a model tester of the operator's tools. A shard had moved to new machines, and the first ones restarted empty with their original file. With that file, `recover --start-empty` erased the shard, and `restore` created a second one.

**Cause.** The real members connect only to current members of other shards. Those were empty, and kept only the layout of their own shard. The commands saw the removed nodes, all empty and responding.

**Fix.** An empty node keeps the layouts of all shards that its peers state. `recover`, `restore` and `init` first collect them from every listed node. Nodes with data decide which origin counts.

**What remains.** If no real member reaches a listed node, the listed nodes have the same disks and messages as in a run in which the shard never moved and lost every disk. There `restore` must work. The operator's current cluster file avoids that.

**Tests.** `TestFirstClusterFileCannotReplaceAShardThatHasMoved`, on real processes. The [configuration group](../configuration-group.md) later closed the remainder (`TestOutdatedClusterFileReplacesNoShardThatHasMoved`): where no node knows the group, only another incarnation can start.

**Cost.** One more query of each node, which takes 2 s if a node is silent. `restore` and `recover --start-empty` also wait two redial intervals, 2 s by default, for members to connect. Empty nodes of an older build report nothing.

**In 0.4.0.** The remainder is narrowed by [incarnations](../incarnations.md), whose tests replace the expected failure.
