# An import into a newly initialized cluster created nothing

**Found by** a model checker of [the fix for recreated keys](import-recreates-deleted-keys.md), before any release had it. It imported a file, erased the cluster, ran `init` with the same `cluster_id`, and repeated the command.
The import created no key and reported them as deleted. If the relative TTL of every row had elapsed since the first run, it exited with 0 and left the cluster empty.

**Cause.** The state file's name had lost the incarnation so that it would outlast a `restore`, and thereby outlasted an `init` too.

**Fix.** The file records the incarnation of its first run. If the cluster has another, the command asks the nodes whether they have loaded a backup, and otherwise starts a new import. It fails if no node of shard 0 answers.
The replaced state moves to a name with its incarnation, in case that cluster is still in use.

**Test.** `TestStateOfAnotherIncarnationAppliesOnlyAfterARestore`.
