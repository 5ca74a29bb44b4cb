# Writes executed behind a refused `CLIENT INCARNATION`

**Found by** a model tester. With the check pipelined before `AUTH`, it failed with `NOAUTH`, and the writes behind it executed on a foreign cluster.

**Cause.** Only the command itself ended the connection, and not the refusals before it.

**Fix.** Any error of that request ends the connection.

**Tests.** `TestRequestKeepsTheUserOfItsArrival`.
