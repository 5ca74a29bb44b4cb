# A rollback across a membership change gave two leaders

**Found by** a model tester of the documented limits. A rolled-back node and a node that had been down formed a majority of the old membership, and approved a debit beside the real majority, whose data was then discarded.

**Cause.** The rollback was not detected, and nothing compared the two histories.

**Fix.** Storage detects the rollback within one boot, and a file-level restore after a reboot. If neither applies, the holders of the real history keep it and fail `status` once the other leader reaches them.

**What remains.** After a block-level rollback and a reboot without `--recover`, the two nodes have the same disks and messages as in a run in which the membership never changed and the third node died. There they must serve.
If all old voters were replaced, the two groups never talk, and nothing reports it. Notifying a removed node until it has stored its removal would narrow that, and was not tried.

**Tests.** `TestConflictingNodeKeepsItsLogAndStaysOut`, and the tests of the boot record. With the rollback hidden from storage, the case still gives the wrong answer, and no node discards data.

**Cost.** That of the conflict check.
