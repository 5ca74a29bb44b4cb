# `VOID` cannot reverse a debit whose ID is the name of an option

**Found by** a model tester of payments, with `DEBIT card 10 FORCE`.

**Cause.** `DEBIT` and `CREDIT` accept every ID, the other commands refuse the names of options, and `VOID` applied that rule to its target.

**Fix.** `VOID` accepts every target, except in `VOID key AMOUNT n`. `DEBIT` stays as it is: it has no options, and an ID that a release has accepted must stay repeatable.

**Test.** `TestVoidAcceptsEveryIDOfADebit`.
