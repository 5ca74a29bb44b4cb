# The comparison of origins stopped shards that a048044 had split

**Found by** a model tester of the upgrade, before a release.

**Symptom.** Shards with [origins of their own](restore-shard-splits-origin.md) served under a048044, and were suspended after the upgrade.

**Cause.** The fix for [a foreign majority](foreign-majority.md) assumed that the current directories of all shards have one origin.

**Fix.** Only a restore or recover could split origins, and it left an epoch ID or an origin of zero. If either node has such a history, their difference counts only if a member of this node's shard has the other origin.
The histories do not tell a split from a shard whose running nodes are all on earlier directories, so that shard serves, as under a048044.

**Tests.** `TestOriginIsForeignOnlyIfOtherShardsOutweighIt`. The tester's script passes.

**Cost.** That undetected case. No command repairs a split, so `status`, `backup` and `recover` still fail on such a cluster.
