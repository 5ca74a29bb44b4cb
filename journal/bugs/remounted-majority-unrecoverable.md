# recover denied that a superseded majority had stopped

**Found by** a model tester of backup and restore.

**Symptom.** Two followers ran once without their volumes. Back on them, they never elected a leader, and `recover` found nothing to do.

**Cause.** The recovery entries for the empty directories supersede the original ones. The command counted every node that was not recovering as a vote.

**Fix.** It evaluates the election of each candidate, with that log's members and generations, suspected rollbacks and exclusions. `status` points to `recover`.

**Tests.** `TestRecoveryAssessment` and `TestStatusOfASupersededMajorityPointsToRecover`. Both variants of the tester's script serve the debit after `recover --force`.

**Cost.** None. The shard still needs the operator.
