# A restart waited forever for a shard that had started

**Found by** the [cluster simulator](../cluster-simulator.md), in 4 of 235 seeds once it ran `setting set` beside `shard resize`.

**Cause.** A plan that restarts nodes takes the cluster from the document once for each machine. If a new shard was still starting then, the wait for its quorum kept judging it by that copy, as `starting, without slots`. `restart` has the same wait.

**Fix.** The reconciler begins an executor's call again when a shard has started, as it does when [one is retired](restart-waits-for-retired-shard.md).

That missed a shard which was added during the call, as a later seed showed. Any change of the shards, or of which are starting, now begins the call again.

**Test.** The simulator's scenario of this name, which failed with each of three seeds.
`TestCallBeginsAgainWhenAShardIsAddedStartedOrRetired` covers the rest.
