# A debit of the Node examples outlasted its 30 s

**Found by** a model tester of the clients. Against a stopped cluster, it ran until the caller's deadline of 50 s.

**Cause.** The limit was checked only once a connection was open.

**Fix.** It is also checked before each attempt.

**Tests.** `TestDebitEndsWhileNoConnectionOpens`. On real processes all five examples end after 30.0 to 30.1 s.

**Cost.** None.
