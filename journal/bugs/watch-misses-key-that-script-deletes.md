# `WATCH` passes after a script has created and deleted the key

**Found by** a model tester of transactions, by comparison with Valkey.

**Cause.** Applying the effects recorded a change only if it stored or deleted a record.

**Fix.** From feature version 5, every key that the script has written counts as changed.

**Test.** `TestWatchFailsIfEffectsLeaveAWrittenKeyMissing`.
