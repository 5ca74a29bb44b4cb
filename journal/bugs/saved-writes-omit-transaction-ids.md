# Saved writes omit the steps of a transaction

**Found by** a model tester of restores. After a power loss, the file of replaced entries stated neither the ID nor the amount of a debit in a transaction.

**Cause.** `formatCommands` printed five fields of the outer command.

**Fix.** It adds a line for each step and for each key that a script has changed, and states targets, TTLs and options. The limit of a key that a script has changed is only in `encoding`.

**Test.** `TestSavedCommandsStateEachStepWithItsOptions`.
