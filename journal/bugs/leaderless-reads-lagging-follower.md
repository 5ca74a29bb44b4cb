# A lagging follower stopped reads until the election

**Found by** a model tester, on real processes.

**Symptom.** A minority was more than 2 MiB behind when the leader died just after a write. No node answered a read for 10 s.

**Cause.** The other followers knew of the last commit but not of its confirmation. To repeat that, they needed a lagging follower, which needed a snapshot, which only a leader sends.

**Fix.** The leader had acknowledged that commit too, but only to itself. Appends carry its acknowledgement, and queries pass it on, so the rest of the majority that synced the entry
confirms it. `spec/leaderless.pml` already let any acknowledgement reach any node at any time. Retaining the leader's amount of log on followers was rejected, because it multiplies their memory.

**What remains.** If a second node of that majority fails too and all other survivors need snapshots, or if the leader has an earlier release, the keys of the last commit wait for the election.
[Other keys are readable](unconfirmed-commit-stops-all-reads.md).

**Tests.** `TestAcknowledgementOfFailedLeaderConfirmsItsLastCommit` and `TestReadsContinueWithoutLeaderAndWithDegradedFollowers`. On real processes, the debited key was readable at once with three and five nodes.

**Cost.** Peer protocol 4: one byte in each append, query and answer, and the node's ID, generation and an index while a commit is unconfirmed.
