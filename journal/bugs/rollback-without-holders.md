# A rolled-back node voted while the holders of a write were away

**Found by** a model tester of the documented limits.

**Symptom.** Three nodes of five committed a debit. One had its segment overwritten with an older copy, and started without `--recover` while the other two were unreachable. After one election timeout the shard served the old balance, for good.

**Cause.** Storage saw a crash, and the restart check stops waiting for absent voters.

**Fix.** There are two new kinds of evidence. The first starts recovery, and the second makes the node wait for every voter.

- *The boot record*, a mapped page in `/dev/shm` for each directory ID, gets the number of each batch between its sync and its acknowledgement. Votes are batches too. A directory that ends earlier was rolled back, by whatever means.
  `--recover` marks the path of the directory there, so a second restore of the same snapshot is caught without the flag. Any other change of ID leaves the old record alone: an operator whose copies all recover can still go back to the originals.
- *The write time* is in the padding of each batch, where earlier releases ignore it. After a reboot, a segment that was modified over 250 ms after both that time and the birth of the manifest was written by another program.
  copy-detection.md rejected this for its false alarms. They are limited as follows. The rule is off if a seal or the boot record applies, or if a batch is torn. The crash tests then still failed on a start that
  lost power after erasing a torn batch, so a [file of its own](temporary-manifest-hides-restore.md) marks the erasure. A write that starts late is followed by a manifest (late-write-power-loss-stops-shard.md).

**What remains, and why.** A block-level rollback together with a reboot. Compare two runs of three nodes, in both of which node 1 is cut off at the end and node 3 has seen nothing since the snapshot.
In the first, node 2 loses power at the instant of the snapshot. In the second it runs on, commits a write with node 1, and is rolled back. It boots at the same time in both. Its volume, with every timestamp, is identical,
its memory is empty, and node 3 is in the same state. So nodes 2 and 3 act alike. They are an intact majority in the first run and must serve (P5), which in the second is a stale read.

The proof covers only that much. A record on a second device, or peers that remember each other's batch numbers, would catch some such rollbacks: those that spare the device, or go back beyond the last contact. Both were built later: [batch reports](block-copies-vote-twice.md), and [a record in the identity directory](identity-volume-misses-restored-snapshot.md).

**Segments overwritten on every holder.** This documented limit was reproduced by restoring the segments of all nodes in place and deleting their boot records. All suspected a rollback, answered each other, and served the old balance. That is no block-level rollback, because evidence exists. Two rules use it:

- *The label*, an extended attribute of the directory, gets the number of a batch after its sync. It is never ahead, so a shorter log is proof and starts recovery, even if the copy caught a batch half written.
  It is not synced, which would add a journal commit to each batch, and it is written at most eight times a second.
- If a power loss has undone the label, the late timestamps remain. A suspicion no longer ends while a majority is suspected or recovering, because that majority may have held a write alone.
  Such a node already answers probes as unable to vote, so no message changed.

A restore passes both only if the label is lost or restored too, and the copy has a torn batch or is restored within 250 ms of its last batch. The directory then equals one that a power loss leaves, and the proof above applies.

**Tests.** `TestBlockLevelRollbackWithinOneBootIsDetected` and `TestOverwrittenSegmentIsDetectedAfterReboot`. `TestLabelProvesOverwrittenSegmentAfterReboot` and `TestSuspicionEndsOnlyIfEveryMajorityHasAnIntactVoter` cover the two rules, and each turns the stale read into a refusal on real processes. The simulator's `rollback-within-boot` and `overwritten-segments` cut off every holder, and end no other fault. All four variants of the tester's script pass. A restored loop device is detected within a boot, and not after the record is deleted.

**Cost.** Two clock reads and one store for each batch, and 4 KiB of `/dev/shm` for each directory. A node waits needlessly if a power loss keeps the timestamp of its last write but neither its sectors nor its announcement in the label, or falls between a write that started 250 ms late and its manifest. If that happens to a majority, or to a shard of one node, the shard needs `leasekv recover`. The label takes up to eight jobs a second.

The expected failure `block_rollback_across_reboot` in test/knownissues shows what remains.
