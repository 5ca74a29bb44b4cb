# A table constructor loses its elements beyond 25,550

**Found by** a model tester of scripts: the sum of 26,000 ones was 25,601.

**Cause.** gopher-lua 1.1.2 encodes block numbers of `OP_SETLIST` above 511 as 0.

**Fix.** `rewriteConstructor` builds the further elements as another list, and appends that.

**Test.** `TestLargeConstructorsMatchValkey`.
