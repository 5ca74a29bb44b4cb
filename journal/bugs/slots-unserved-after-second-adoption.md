# After the loss of its configuration, a cluster with moved slots could not serve them again

**Found by** a model tester of slot moves. After "Undoing a removal by recover" in a resized cluster, `adopt` failed and no slot was served. After a second `adopt`, `restore --shard` left its shard without slots.
`recover`, `restore` and `status` all succeeded.

**Cause.** The first document of an adoption lacked `initial_shard_count`, the slots and the moves. `restore` trusted it, and `status` did not look at slot tables.

**Fix.** An adoption records the shards' claims and their highest move ID, and `adopt` ends with a reassignment if one is due. `restore --shard` also asks the other shards for slot tables.
A leader that awaits a reassignment has the problem `slots_disabled`, so `status` fails, as does `recover` without a group.

**Test.** `TestRecoveriesOfAResizedClusterThatHasLostItsConfiguration`.
