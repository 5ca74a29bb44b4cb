# `EXEC` runs queued admin commands after the user has lost that role

**Found by** a model tester of security, with `CLIENT LIST` and `CONFIG GET`.

**Cause.** `EXEC` checked the rights for its reads and writes again, but not for the commands that the server answers itself.

**Fix.** `runExec` checks those too, before anything executes. `EXEC` with arguments now also ends the transaction, as in Valkey.

**Test.** The change of roles in test/security/clients_test.go, and `TestExecWithArgumentsEndsTheTransaction`.
