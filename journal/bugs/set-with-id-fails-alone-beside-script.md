# A transaction with `SET ... ID` and a script executes in part

**Found by** a model tester of payments. The `SET` got an error, and the script still wrote.

**Cause.** The check for request IDs examined only the command's name.

**Fix.** It parses `SET`, so the whole transaction fails, as it does with `DEBIT`.

**Test.** `TestRequestIDBesideAScriptFailsTheWholeTransaction`.
