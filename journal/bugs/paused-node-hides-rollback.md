# The identity directory missed what a service had acknowledged for a paused node

**Found by** a model tester of the core. One machine was down, and a follower was paused while its service acknowledged debits for 4 s. After a power loss that follower started on an unmarked snapshot, and the shard served without 38 debits.

**Cause.** Only the node's event loop [recorded the end of its log](identity-volume-misses-restored-snapshot.md), but the service works without that loop.

**Fix.** Twice a second the service looks for grants of which the node has consumed nothing since the last look, or that have ended with unconsumed records. It writes their last synced index to a file of its own in the identity directory, in the background.
That record names the grant, because the paused node may have synced a batch of which the service does not know. Refusing to acknowledge for a paused node was rejected: it stops the writes of a shard that needs that node.

**Tests.** Every service of the simulator records without lag, and any recovery of an intact node is a violation. `rollBackPausedFollowers` detects the planted defect `grant-end-ignored`.
`TestServiceRecordsWhatItSyncsForAPausedFollower` and `TestIdentityDirectoryExposesARollbackAcrossAReboot` run real processes.

**Cost.** Nothing for a write. Up to two synchronous writes of 33 bytes a second for each stalled node, and one more file for a directory ID. A service or a node of 0.4.0 records nothing.

## An unwritable identity directory

The same rollback was missed without any bound if the identity directory refused writes, and only the node's log said so.

**Fix.** The node reports a record that has failed, or has taken 10 s, as the problem `identity_unwritable`, and keeps the file `unrecorded` in its data directory until a record succeeds.
At the first start of a boot, its log end is *unproved* if that file exists, or if it cannot rewrite the record. It then waits for every voter, as after [a suspected rollback](rollback-without-holders.md), or recovers through a leader.
Unlike that suspicion, this one ends even if a majority has it, so a shard still serves after a power loss of all its machines.
A default directory that is unusable at the start was ignored altogether. Now its record of the log end counts, if it has one. 0.4.0 wrote none, so its installations without a writable directory start as before.

**What remains, and why.** The failure begins after the snapshot, and ends before the start. With the other holders down, both volumes are then byte for byte those of a power loss at the time of the snapshot, after which the node must serve.
Only a node that stops acknowledging could prevent it. One full or read-only mount on a majority would then stop a cluster that 0.4.0 keeps running. If all holders are rolled back with unwritable directories, the loss is unnoticed too.

**Tests.** `TestUnwritableIdentityDirectoryHidesNoRollback`, `TestShardWithUnwritableIdentityDirectoriesServesAfterAPowerLoss` and `TestUnwritableIdentityDirectoryIsReported` run real nodes.
`TestLogEndIsUnprovedAfterARebootUnlessItsRecordWasKept`, `TestUnprovedLogEndNeedsAnAnswerFromEveryVoter` and `TestOverdueRecordCountsAsFailed` cover the rules. The simulator's `checkRollbackWithoutRecords` rolls back a machine whose directory stays unwritable. It does not model the file `unrecorded`.
`TestKnownIssueRollbackIsHiddenByAFailureOfTheIdentityDirectoryThatLeavesNoTrace` shows what remains.

**Cost.** One synchronous write at the first start of a boot. A shard that needs such a node stays down while another voter is away. The wait [outlasts a restart](restart-during-unproved-wait-stops-shard.md).
