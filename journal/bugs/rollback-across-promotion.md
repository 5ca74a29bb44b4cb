# A rollback across a membership change gave two leaders

**Found by** a model tester of the documented limits. A rolled-back node and a node that had been down formed a majority of the old membership, and approved a debit beside the real majority, whose data was then discarded.

**Cause.** The rollback was not detected, and nothing compared the two histories.

**Fix.** Storage detects the rollback within one boot, and a file-level restore after a reboot. If neither applies, the holders of the real history keep it and fail `status` once the other leader reaches them.

If all old voters were replaced, the two groups never talked. So the log records the last eight removed voters, and every member dials them for 30 days of log time. The gossip of layouts
then reaches such a node while its restart check still waits. A node that learns of its removal stores that it is recovering, which needs no new format and ends only through a majority without it.
Ending the dials at an acknowledgement was rejected, because a rollback erases what the node has stored.

**What remains.** After a block-level rollback and a reboot without `--recover`, two nodes that no member reaches have the same disks and messages as in a run in which the membership never changed and the third node died.
There they must serve. Members do not dial a node that an earlier build removed, or one beyond those two limits.

**Tests.** `TestConflictingNodeKeepsItsLogAndStaysOut`, `TestRemovedNodeFormsNoMajorityWithRolledBackVoter`, `TestNodeThatKnowsNoCurrentMemberLearnsOfItsRemoval`, and those of the boot record.
With a restored loop device and no boot record, the replaced nodes of 199cdc2 approved a second debit. They now redirect to the members, in three of three runs.

**Cost.** That of the conflict check, one more entry for each removal, and a connection attempt each second from every member to each former voter.
