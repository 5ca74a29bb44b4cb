# A majority on the directories of another init by 84f4b83 serves them

**Found by** reading the documented limits, and reproduced on real processes.

**Symptom.** 84f4b83 initializes three shards twice from one cluster file. After an upgrade, two nodes of one shard start on the directories of the first cluster, and serve its balance. With one such node the shard serves the right balance.

**Cause.** Both clusters have origin 0, so the other shards cannot [outvote the foreign one](foreign-majority.md). The hash of the init record separates the two only within a shard.

**Options.** Two were rejected on paper.

| Option | Verdict |
|---|---|
| Draw an origin ID after the upgrade | Running clients of a048044 have pinned origin 0, and old backups name it. A node that was down still has origin 0, so admitting it needs the init records anyway |
| Let leader hints carry the init record | One foreign node with a later epoch would spread it, and suspend a healthy shard |
| **Each node witnesses the shards of its peers** | Chosen. No ID changes, nothing spreads, and no step can be left half done |

**Fix.** A node stores the init record and epoch in which each peer's shard has had a leader, and reports them back. Contradictions [outweigh a node](foreign-majority.md) by the rule for origins.
One witness suffices for a later epoch of the node's own init record, which no foreign node knows. That stops a shard on its directories from before a `restore --shard`. The machine record holds the init record too.

**What remains, and why.** The directories of 84f4b83 record nothing that links a shard to the others of its `init`. At the first start of this release, two foreign nodes beside a right one therefore see the same as two right nodes beside a foreign one, which must serve.
That is also true at later starts if either side has lost its init record, as after a restore by 84f4b83, and the foreign epoch is not lower. To the other shards, a whole foreign shard in a later epoch looks like a `recover` that they missed, so only its machines refuse it.
Clients cannot tell two such clusters apart.

**Tests.** internal/node/shard_witness_test.go and history_guard_test.go. On real processes with one complete start after the upgrade and no machine record, the foreign majority served before the fix, and refuses with it.

**Cost.** Peer protocol version 5, and one more file. If all nodes of such a cluster first run this release together, the elections wait up to half an election timeout.

The expected failure `foreign_directories_without_origin` in test/knownissues shows what remains.

Identity files change nothing here. 84f4b83 writes none and puts no incarnation into the cluster file, so at the first start of this release a machine records whichever directory it finds.
