# Replacing a gateway deadlocked a client that was still sending

**Found by** a model tester. The client blocked for 29 s, and was reset without the replies to 62,000 executed writes.

**Cause.** A leaving connection read nothing until its replies were sent, and the client read nothing until it had sent its pipeline.

**Fix.** After 1 s, the connection takes its unsent replies to the successor. A successor of 0.4.0 cannot decode that state, and closes the connection instead of skipping replies. The relay of a TLS connection reads while it flushes. Serving on in the old process was rejected, because that ends after 29 s.

**Tests.** `TestReplacementTakesAlongTheRepliesOfAClientThatStillSends`.
