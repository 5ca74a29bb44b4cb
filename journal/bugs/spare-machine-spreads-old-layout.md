# A spare machine brought back the members from before a `restore`

**Found by** a model tester of the operator's tools.

**Symptom.** A supervisor without nodes ran through a `recover` and a `restore`. When it later got a node of shard 1, every supervisor stopped the members of shard 0 and started their predecessors. `recover --force`, which `status` advised, then lost writes.

**Cause.** `recover` had raised the revision of shard 0 beyond those of the restored cluster. A supervisor compared the origin of its layouts with the nodes' only at its start. Its new node read them, and reported them under the new origin.

**Fix.** A supervisor repeats that check before it starts a new node. One without nodes also does so when it polls a node of another origin. If most responding nodes have another origin, their layouts replace its own.

**Tests.** `TestSupervisorThatOutlastsAnInitDiscardsTheEarlierLayouts`, on real processes. The tester's script passes in three of three runs.

**Cost.** One more query of up to 16 nodes before a new node starts, or of all if none of those has data.

**Regression.** A model tester of the fix found that it also replaced layouts that the running nodes share. Every new machine with a current cluster file logged a false warning.
A retired machine lost its own name after a `restore`, and then did not restart without `--join`. In these cases the supervisor now changes only the origin: `TestSupervisorKeepsLayoutsThatTheRunningNodesShare`.

A cluster file has no origin ID, so its layouts are [a separate bug](foreign-cluster-file-replaces-members.md).
