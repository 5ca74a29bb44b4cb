# `adopt` never succeeds after the directories of the group were moved away

**Found by** a model tester of the recovery procedures. It advised mounting volumes that were mounted.

**Cause.** If no shard records an epoch, `adopt` repeats the ID of the first group, whose identity files refuse a second initialization.

**Fix.** That refusal makes `adopt` start a new epoch. A first adoption keeps epoch 1, on which concurrent commands agree.

**Test.** `TestAdoptReplacesAGroupWhoseDirectoriesWereMovedAway`.
