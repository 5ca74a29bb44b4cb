# After a replacement, transactions of ioredis executed without their script

**Found by** a model tester. Each `EXEC` executed the other commands, and had `NOSCRIPT` as one element.

**Cause.** ioredis sends a source once on each connection. The connection passed to the successor, and the cache of scripts did not. A failed `SCRIPT LOAD` also removed a script that was cached before.

**Fix.** The cache passes with the listener. A predecessor of 0.4.0 sends none, so its connections are closed if they queue a digest that the successor lacks. So are those that leave after a script was added. Asking the shards first failed: under load each leader had the script in its cache, and the next leader did not. An error `NOSCRIPT` at that point would make ioredis run the script outside the transaction.

**Tests.** `TestReplacementHalvesNoTransactionWithAScript` and `TestAdoptedConnectionEndsAtAScriptThatMayBeLost`.

**Cost.** In an upgrade from 0.4.0, one transaction of such a connection can fail visibly.
