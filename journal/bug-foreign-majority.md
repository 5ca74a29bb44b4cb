# A majority on the directories of another init served them

**Found by** a model tester of the documented limits.

**Symptom.** Two nodes of a shard approved a debit on another cluster's balance, while connected to seven nodes of the right origin.

**Cause.** Nodes only dropped the messages of another origin.

**Fix.** Each node states its origin on every connection. It is suspended if no other shard confirms its own, and peers on two machines contradict it that are in two shards or outnumber the rest.
With only that rule, a model tester stopped a healthy shard by starting two of six machines on old directories, because they held all of one node's peers in other shards.
So those machines must also include the node's own, or be a quorum and more than those that agree. A starting node campaigns once another shard has confirmed its origin, or after half an election timeout.

**Still open.** Nodes that hear none of the current ones see exactly what a restart of the earlier cluster with its other shards down would show, and that must serve. Their directories, cluster file and messages are identical in both runs, so a rule that refuses one stops a healthy shard in the other.
Two designs were rejected without being built. Waiting for another shard without a timeout keeps a healthy shard down while its peers are. An origin ID in the cluster file needs a new step by the operator, because `init` cannot write the machines' copies,
and an outdated copy would stop the healthy nodes of the next `init`.
With one shard, or two that disagree as wholes, no side outweighs the other. After a restore or recover, [a member of the shard itself must disagree](bug-upgrade-suspends-split-origin.md).

**Tests.** `TestOriginIsForeignOnlyIfOtherShardsOutweighIt`, `TestStartedNodeCampaignsOnlyAfterTheWaitForItsOrigin` and `TestMajorityOnDirectoriesOfAnotherInitIsSuspended`. The tester's script is refused.

**Cost.** That wait, if no other shard is reachable.
