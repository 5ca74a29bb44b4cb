# A spare machine brought back the members from before a `restore`

**Found by** a model tester of the operator's tools.

**Symptom.** A supervisor without nodes ran through a `recover` and a `restore`. When it later got a node of shard 1, every supervisor stopped the members of shard 0 and started their predecessors. `recover --force`, which `status` advised, then lost writes.

**Cause.** `recover` had raised the revision of shard 0 beyond those of the restored cluster. A supervisor compared the origin of its layouts with the nodes' only at its start. Its new node read them, and reported them under the new origin.

**Fix.** A supervisor repeats that check before it starts a new node. One without nodes also does so when it polls a node of another origin. If most responding nodes have another origin, their layouts replace its own.

**Tests.** `TestSupervisorThatOutlastsAnInitDiscardsTheEarlierLayouts`, on real processes. The tester's script passes in three of three runs.

**Cost.** One more query of up to 16 nodes before a new node starts, or of all if none of those has data.

**Open.** A node still reports the layouts of a cluster file from another `init` or `restore`, because that file has no origin ID: `foreign_cluster_file_replaces_members` in `test/knownissues`, which a048044 fails too.
By the code, a foreign `members.json` does the same if its machine starts with empty nodes while no other node responds.

While the shard is down, no node can tell such a cluster file from a current one whose layout the others have lost, and `recover` needs that one. While the shard has a leader, a fix is possible.
Two were considered and not built: reporting only layouts from the log or the gossip, and ignoring a revision above that of a known leader. The first loses the layouts of a stopped shard at a restart.
The second lets the old leader hints of retired nodes hide the current members from `recover`.
