# An empty node and a removed one passed for a majority

**Found by** a model tester of backup and restore.

**Symptom.** Behind a partition, `recover --force` started an epoch on those two. It later replaced the data of the majority that had kept serving.

**Cause.** A responding majority excludes another one only if the membership is current, and the empty node had forgotten its changes.

**Fix.** If the intact voters cannot rule out a loss, every voter must respond, or the operator must pass `--remove-unreachable`.

**Tests.** `TestRecoveryPlans` and `TestNodeOfAnEarlierEpochRejoinsByItself`. In the tester's script `recover` refuses and the debit survives.

**Cost.** A voter that is down must be started, if only empty, or removed.
