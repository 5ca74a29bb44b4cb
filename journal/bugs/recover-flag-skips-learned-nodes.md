# `machine --recover` missed nodes that it learned of later

**Found by** a model tester of maintenance.

**Symptom.** A rolled-back machine without `members.json` started with `--join --recover`. Its node voted, and a debit was lost.

**Cause.** The supervisor passed the flag only until it was ready, which without known nodes is at once.

**Fix.** Every start of every node gets the flag. Its ID makes the repetitions harmless.

**Tests.** `TestNodeThatStartsAfterReadinessGetsRecoveryID`. The tester's script passes with an ID, and with the other evidence of the rollback removed.

**Cost.** None.
