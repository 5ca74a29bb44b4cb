# One unconfirmed commit stopped the reads of all keys

**Found by** a model tester, on real processes.

**Symptom.** Two of five disks were stalled, and the leader or a third follower was killed around a write. No node answered a read of any key for the 65 s observed.

**Cause.** Only two survivors had synced the last commit, so they could not confirm it. A read without a leader waited for that entry whatever its key.

**Fix.** A query is *bounded* once a majority, of the voters at the reader's commit index, has answered with no higher commit. No node can have revealed a later entry, so the reader serves the keys that
no unapplied entry affects, by the test that a leader uses under its lease. Other reads wait in a queue of their own, and the next query does not wait for them.
A new leader counts its inherited commits as pending before it has sent a message, because a bounded query can outlast an election.
The [leader's own acknowledgement](bug-leaderless-reads-lagging-follower.md) makes the written keys readable too if the leader is the node that failed.

The leader still releases when a confirmation stalls: another majority may be able to elect, and reads continue either way.

If a follower failed between its sync and its acknowledgement, the written keys, `TTL`, `SCAN` and `DBSIZE` still waited for a disk. Now a node whose write has been outstanding for E/10, or that needs a snapshot,
acknowledges the commit from memory, and its answers count as at least that index. A restart loses that knowledge, so the node abstains until a majority without it has shown no newer log,
or an append echoes its nonce. A leader echoes a nonce only after a later round is confirmed, because a deposed one may lack the commit.

**Tests.** `TestQueriesAreBoundedWhileCommitCannotBeConfirmed`, `TestBoundedQueryCoversOnlyUnaffectedReads`, `TestInheritedCommitIsPendingBeforeLeaderSendsAMessage` and the simulator's `checkDegradedReads`.
`spec/leaderless.pml` verifies the rule, and both it and the simulator detect a follower that skips the test of the keys. The acknowledgement from memory has two defects of its own in that model, and the tests in `volatile_ack_test.go`. Reads continued on real processes in both variants.

**Cost.** A follower that answers reads decodes the keys of pending entries. An append is about nine bytes longer. During an upgrade, a node whose restart check has timed out abstains until its leader is upgraded.
An earlier build lacks that rule, so a node must not be downgraded between such an acknowledgement and its next catch-up.
