# A repair waits without end for a learner that its leader cannot reach

**Found by** the cluster simulator, with `--focus lose-machine`, before any release. A machine was cut off from all but one other, through which its reports reached the configuration group, so a repair chose it.

**Cause.** A node counted as failed only if no peer heard it. A follower heard the learner, which asks every member for its recovery, so its timer never ran.

**Fix.** A learner also counts as failed while its shard has a leader that does not hear it. It holds nothing that could be lost.

**Test.** The cluster simulator's scenario of this name.
