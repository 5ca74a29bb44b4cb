# SET refused a repeated option

- **Found by** a model tester of the clients. `SET k v NX NX` was a syntax error, as were a repeated `XX`, `KEEPTTL`, `EX` and `PX`. Redis accepts them.
- **Cause:** the parser refused any second condition or expiry, not only one of another kind.
- **Fix:** only different kinds conflict, and the last TTL counts. A second `IFEQ` stays an error, because ignoring a comparison could overwrite a value that the caller meant to protect.
- **Test:** `TestSetAcceptsRepeatedOptionsAndRefusesConflictingOnes`. The tester's script passes on real processes.
- **Cost:** none.
