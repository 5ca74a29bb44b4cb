# The errors that scripts raise bypass the budget of a transaction

**Found by** a model tester of scripts, by reading. 10,000 errors of 4 KiB beside large reads could exceed the size of a reply that a gateway accepts.

**Cause.** `RunScript` charged a returned error, but not a raised one.

**Fix.** It charges both.

**Test.** `TestRaisedErrorsOfATransactionExhaustItsMemory`.
