# recover preferred an abandoned restore to newer data

**Found by** a model tester of backup and restore.

**Symptom.** One node had stayed on a restored directory while the others served their original ones. `recover` promised no loss, and went back to the backup.

**Cause.** The higher epoch won the comparison of logs, although a restored epoch continues none.

**Fix.** A responding node with data that the seed's epoch does not continue is an obstacle, which names both nodes. A log of an earlier epoch never counts as intact.

**Tests.** `TestRecoveryAssessment`. The tester's script passes, as does a copy that starts the restored node only after the debit.

**Cost.** The operator must choose a side.
