# A slot never moves while a value above 128 KiB in it is being updated

**Found by** a model tester of slot moves, with 17 `HINCRBY` a second on a hash of 150 kB.

**Cause.** The mover left the newest effects to the release, which stores at most 128 KiB. One larger effect was thus sent only after another write had followed it.

**Fix.** The mover sends such an effect to the target, and releases afterwards. The release still needs a pause in the large writes, of about one commit on each shard.

**Test.** `TestSlotMovesIfItsLastWriteExceedsTheRemainder`.
