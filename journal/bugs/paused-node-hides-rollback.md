# The identity directory missed what a service had acknowledged for a paused node

**Found by** a model tester of the core. One machine was down, and a follower was paused while its service acknowledged debits for 4 s. After a power loss that follower started on an unmarked snapshot, and the shard served without 38 debits.

**Cause.** Only the node's event loop [recorded the end of its log](identity-volume-misses-restored-snapshot.md), but the service works without that loop.

**Fix.** Twice a second the service looks for grants of which the node has consumed nothing since the last look, or that have ended with unconsumed records. It writes their last synced index to a file of its own in the identity directory, in the background.
That record names the grant, because the paused node may have synced a batch of which the service does not know. Refusing to acknowledge for a paused node was rejected: it stops the writes of a shard that needs that node.

**Tests.** Every service of the simulator records without lag, and any recovery of an intact node is a violation. `rollBackPausedFollowers` detects the planted defect `grant-end-ignored`.
`TestServiceRecordsWhatItSyncsForAPausedFollower` and `TestIdentityDirectoryExposesARollbackAcrossAReboot` run real processes.

**Cost.** Nothing for a write. Up to two synchronous writes of 33 bytes a second for each stalled node, and one more file for a directory ID. A service or a node of 0.4.0 records nothing.

## An unwritable identity directory

The same rollback was missed without any bound if the identity directory refused writes, and only the node's log said so. **That loss remains possible.**
With the other holders down, the restored volume and the stale record are byte for byte those of a power loss at the time of the snapshot, after which the node must serve. A mark on the data volume does not help a snapshot from before the first failed record.
Only a node that stops acknowledging could prevent it, and one read-only mount on a majority would then stop the cluster.

The node now reports a record that has failed, or has taken 10 s, as the problem `identity_unwritable`, in `leasekv status` and in the alert for degraded machines.
`TestUnwritableIdentityDirectoryIsReported` and `TestOverdueRecordCountsAsFailed` show that. The loss is that of the variant `reboot` of `block_rollback_across_reboot` in test/knownissues, whose node has no record either.
