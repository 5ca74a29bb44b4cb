# A handover dropped an open WATCH

A connection that had sent `WATCH` but not yet `MULTI` counted as between requests, so it passed to the new gateway without its watched keys. Its `EXEC` then ran unconditionally, and lost an update.
The test of the handover had sent `WATCH` and `MULTI` together, and only `MULTI` changes the connection's mode.

A connection now stays with the old gateway while it has any transaction state. `TestReplacementKeepsEveryConnectionAndRequest` covers both cases.
