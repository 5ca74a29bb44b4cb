# A transaction's debit has no deadline, or an outdated one

**Found by** a model tester of transactions. A transaction that a proxy delayed beyond the retention charged a card twice. Without any fault, one that met the deadline of an earlier debit closed the gateway's connection, so other clients got `UNCERTAIN`.

**Cause.** The router stated `CLIENT DEADLINE` only before writes that it may resend, and a transaction is none. The node checks each step.

**Fix.** The router states the deadline before every write. That costs a connection with only plain writes one command a second.

**Test.** `TestNodeDeadlineIsNeverLateAndAtMostSlightlyEarly`, for both classes of write.
