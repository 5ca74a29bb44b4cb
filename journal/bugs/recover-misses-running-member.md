# recover did not see a member that the cluster file lacks

**Found by** a model tester of backup and restore.

**Symptom.** After a `member move` and the loss of both original disks, `recover` advised `--start-empty` while the new member ran with all data.

**Cause.** An empty node has no origin, so it discarded the layouts that the member sent it.

**Fix.** It keeps its shard's layout from each connected peer, with that peer's origin, and reports them in its inventory. `recover` and `restore` query those nodes, and `init` refuses.
A node whose newest layout is not known to be committed publishes the previous one, since a restarted holder would otherwise send none.

Rejected: adopting such a layout. One from a foreign directory would remove members.

**Tests.** `TestRecoverFindsAHolderThatTheClusterFileLacks`. The tester's script recovers the debit.

**Cost.** `init` makes one more query of each node.
