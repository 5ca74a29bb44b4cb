# A majority on the directories of another init served them

**Found by** a model tester of the documented limits.

**Symptom.** Two nodes of a shard approved a debit on another cluster's balance, while connected to seven nodes of the right origin.

**Cause.** Nodes only dropped the messages of another origin.

**Fix.** Each node states its origin on every connection. It is suspended if no other shard confirms its own, and peers on two machines contradict it that are in two shards or outnumber the rest.
With only that rule, a model tester stopped a healthy shard by starting two of six machines on old directories, because they held all of one node's peers in other shards.
So those machines must also include the node's own, or be a quorum and more than those that agree. A starting node campaigns once another shard has confirmed its origin, or after half an election timeout.

**Without a current node.** The machine knew better than its directory, so each node keeps a *machine record*: the origin, init record and epoch in which it last had a leader. One copy is in `/dev/shm`, and a supervisor keeps another in `history/`.
A directory that contradicts it is suspended. Sibling nodes add nothing to it, because each has its own record.

A record can be wrong, if the machine once ran a foreign directory. So it is discarded when the node is emptied and initialized, or fenced by `recover`. [A current leader of the shard](old-hints-override-machine-record.md) overrides it too, because that leader needs a majority without such a record.
A peer's mere agreement was rejected as an override: three machines on old volumes would confirm each other.

**What remains, and why.** In run 1, the earlier cluster stops, and a majority of one shard reboots. In run 2, a second cluster runs in between, and the reboot brings back every file that nodes and supervisors may write.
Those nodes have the same files, memory and messages in both. P5 requires them to serve in run 1, so they serve in run 2. A node without a supervisor may write only its data directory, unless `LEASEKV_HISTORY_FILE` names another path.
An origin ID in the cluster file was rejected: `init` cannot write the machines' copies, and an outdated copy would stop the healthy nodes of the next `init`.
Without a record, one shard, or two that disagree as wholes, have no side that outweighs the other. After a restore or recover, [a member of the shard itself must disagree](upgrade-suspends-split-origin.md).

**Tests.** `TestOriginIsForeignOnlyIfOtherShardsOutweighIt`, `TestStartedNodeCampaignsOnlyAfterTheWaitForItsOrigin`, `TestMajorityOnDirectoriesOfAnotherInitIsSuspended`, internal/node/history_guard_test.go and cmd/leasekv/machine_record_test.go.
On real processes, a shard that heard no current node refused in 5 of 5 trials. The simulator runs the suspension, but not these rules, because it has one shard and no machines.

**Cost.** The wait of half an election timeout, if no other shard is reachable. Two small files, written in the background at each start and new epoch.
A deliberate return to earlier directories needs `recover --force`, also after a mistaken `init` on unmounted volumes.

The expected failure `foreign_whole_shard` in test/knownissues shows what remains.

**In 0.4.0.** The case after a reboot is fixed by [incarnations](../incarnations.md), whose tests replace the expected failure.

**Without the identity files,** the two runs above still apply. The machine's cluster file may now name the current incarnation, but that decides nothing: incarnations have no order, and a `restore` does not rewrite the machines' files.
A majority that reboots after a `restore` has a file with X and current directories with Y, and must serve. One with a current file X and foreign directories Y has the same files. Refusing both was not built, because it would stop a restored shard at its first restart.

A directory could also record the incarnation of the cluster file with which it last ran, and refuse a file that names neither that nor its own. This would tell those two apart, but not these:
the operator runs `machine reset` and returns to the directories from before a `restore`, with the later cluster file, which the manual allows. Or those directories return by mistake.
A machine that loses its identity directory at each start, and whose `history` files come with the volume, keeps no trace of the reset. It must serve in the first case, so it serves in the second.
