# One unconfirmed commit stopped the reads of all keys

**Found by** a model tester, on real processes.

**Symptom.** Two of five disks were stalled, and the leader or a third follower was killed around a write. No node answered a read of any key for the 65 s observed.

**Cause.** Only two survivors had synced the last commit, so they could not confirm it. A read without a leader waited for that entry whatever its key.

**Fix.** A query is *bounded* once a majority, of the voters at the reader's commit index, has answered with no higher commit. No node can have revealed a later entry, so the reader serves the keys that
no unapplied entry affects, by the test that a leader uses under its lease. Other reads wait in a queue of their own, and the next query does not wait for them.
A new leader counts its inherited commits as pending before it has sent a message, because a bounded query can outlast an election.
The [leader's own acknowledgement](leaderless-reads-lagging-follower.md) makes the written keys readable too if the leader is the node that failed.

The leader still releases when a confirmation stalls: another majority may be able to elect, and reads continue either way.

**What remains.** If a follower fails between its sync and its acknowledgement, the keys of that entry, `SCAN` and `DBSIZE` wait until a majority has working disks. The survivors cannot
serve the old value, because the failed node may have revealed the new one, and no node applies an unconfirmed entry.

**Tried and undone.** In 96f5f35, a node that could not store a commit acknowledged it from memory, and abstained after a restart until it had provably regained it. That ended the outage.
But a048044 and 199cdc2 still open such a node's directory and lack that rule, so a downgraded node could answer below its acknowledgement and complete the majority for a stale read.
At 0470906, `spec/leaderless.pml` finds that read with the earlier builds' rule (`FLOOR_FROM_DELAYED_APPEND`). A model tester did not reproduce it on real processes.

**Why a feature version does not restore it.** One could close the gap, so the outage is not proved unavoidable. It stays for these reasons:

- A node with a stalled disk can store nothing when it acknowledges, so earlier builds must be excluded beforehand, on every shard. Three real nodes went from a048044 to bf1060f and back, one at a time.
  With a build that only adds feature version 3, a048044 refused the first directory. Every cluster would lose its downgrade, to keep a few keys readable while four of five nodes are faulty.
- The simulator cannot show the change safe. At 0470906 with `hasRegainedCommits` always true, which is the unsafe rule, seeds 120000000 to 120004999 had no violation. It also downgrades a node only together with an empty directory.

Another attempt needs a simulated fault that exposes that rule first, and fits a release that raises the feature version anyway.

**Tests.** `TestQueriesAreBoundedWhileCommitCannotBeConfirmed`, `TestBoundedQueryCoversOnlyUnaffectedReads`, `TestInheritedCommitIsPendingBeforeLeaderSendsAMessage` and the simulator's `checkDegradedReads`.
`spec/leaderless.pml` verifies the rule, and both it and the simulator detect a follower that skips the test of the keys. Reads continued on real processes in both variants.

**Cost.** A follower that answers reads decodes the keys of pending entries.

The expected failure `unconfirmed_commit_blocks_written_key` in test/knownissues shows what remains.
