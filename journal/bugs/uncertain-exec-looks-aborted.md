# phpredis reported an uncertain transaction as aborted

**Found by** a model tester. In a failover, `exec()` returned `false` for transactions that had executed, so a `WATCH` loop charged up to 6 of 12 cards twice.

**Cause.** In Redis, a single error of `EXEC` means that nothing has executed, and phpredis discards it.

**Fix.** In RESP2, an uncertain `EXEC` returns an array with the error for each command, on nodes and gateways. phpredis raises that. Closing the connection was rejected, because libraries with default options then resend the transaction.

**Tests.** `TestTransactionHasTheOutcomesOfAWrite`.

**Cost.** A program that uses RESP2 must examine the elements, as it must for any other error of a command.
