# A change of the configuration group waits without end for a learner that has failed

**Found by** the cluster simulator, with `--focus lose-machine`, before any release. A plan had moved the group to a machine without memory.

**Cause.** Self-healing replaced the change's target by one without that learner. But the step in progress ended only with a new revision, a cancellation or the end of the change, so it kept waiting for the learner.

**Fix.** A step also ends when the targets of its change differ.

**Test.** The cluster simulator's scenario of this name.
