# A slow resolver kept nodes from dialing their peers

**Found by** a model tester, as a lead from the code. It was reproduced with a delayed resolver in a unit test only.

**Cause.** The dial timeout of at most 1 s included the name resolution, and a later result was discarded. With a dead first name server, every attempt would fail.

**Fix.** The resolution and the connect each get the timeout, and the next attempt uses a late result once. Waiting for the resolver was rejected: one lost query would delay a reconnection by its timeout of seconds.

**Test.** `TestDialUsesANameThatWasResolvedAfterThePreviousTimeout`.

**Cost.** One failed attempt, if the address has changed since a late result.
