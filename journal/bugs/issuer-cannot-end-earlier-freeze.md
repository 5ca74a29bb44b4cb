# The example issuer cannot end a freeze that release 0.4.0 has stored

**Found by** a model checker, by reading the change that made the marker a hash.

**Cause.** The old marker is a string, so `HDEL` got `WRONGTYPE`, and the answer was `invalid`. That change also dropped a second message on one line without an answer.

**Fix.** Both scripts convert such a marker. A line with text after its message is `invalid`.

**Test.** `TestFreezeThatSetHasStoredCanEnd`.
