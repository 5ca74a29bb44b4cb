# recover trusted a layout that was never committed

**Found by** a model tester of maintenance.

**Symptom.** A deposed leader held the removal of node 5. `recover` ignored node 5, the only holder of a debit, and could print that no write is lost.

**Cause.** The highest revision in any log chose the members, and only its quorum entered the loss report.

**Fix.** The inventory separates the committed membership from the pending one. The command queries the nodes of all of them, takes the layout from the best log, and checks the loss against each.

The same reasoning showed that two intact voters of four prove nothing: the other two can commit the removal of an intact one, and then any write. That plan reports a possible loss too.

**Tests.** `TestRecoveryAssessment` and `TestRecoveryPlans`. All three variants of the tester's script pass.

**Cost.** A shard with an even number of voters gets the warning more often.
