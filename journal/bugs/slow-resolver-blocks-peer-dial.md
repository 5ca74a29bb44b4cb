# A slow resolver delayed the dials of peers

**Found by** a model tester, as a lead from the code.

**Cause.** The dial timeout of at most 1 s included the name resolution, and a later result was discarded. The lead expected every attempt to fail with a dead first name server.
On real processes the nodes only connected later. Go shares a lookup in progress, so an attempt can get the result of an earlier one's query.

**Fix.** The resolution and the connect each get the timeout, and the next attempt uses a late result once. Waiting for the resolver was rejected: one lost query would delay a reconnection by its timeout of seconds.

**Test.** `TestDialUsesANameThatWasResolvedAfterThePreviousTimeout`. With a silent first name server, three real nodes took a write 15 s after their start, and 20 s with a048044, in three runs each.

**Cost.** One failed attempt, if the address has changed since a late result.
