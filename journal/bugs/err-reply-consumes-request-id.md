# A debit answered with `ERR` had used its request ID

**Found by** a model tester of the commands and limits. After the value was corrected, the same debit got the same error, although `ERR` means "not executed".

**Cause.** Every outcome of a debit or credit is remembered, including a value that is no integer and an overflow.

**Fix.** Those two outcomes have the code `BADVALUE`, whose text asks for a new ID. Forgetting them was rejected: a delayed duplicate could then be charged after its caller had seen a failure.

**Tests.** `TestRememberedErrorOfADebitHasItsOwnCode`. Both variants pass on real processes.

**Cost.** A program that matches the text of those two errors must match the new code.
