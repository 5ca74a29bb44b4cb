# `--recover` was ignored on a snapshot of a run with `--recover`

**Found by** a model tester of the documented limits.

**Symptom.** Three volumes were restored and started with the flag, as documented. The shard served the old balance.

**Cause.** The snapshots recorded that their run had the flag, so the nodes took it for a leftover and only compared logs with each other.

**Fix.** The flag takes an ID, which the manifest stores in the same write that starts the recovery. The same ID is a leftover, and any other is a request. A start without the flag forgets the ID.
The bare flag is refused. With it, a leftover after a power loss and a declared rollback are the same bytes, so each reading of it either loses writes or stops intact shards.

**Tests.** `TestRecoveryIDAppliesOnce` and the simulator's `repeated_recover_flag.txt`. Both variants of the tester's script pass with IDs.

**Cost.** Command lines with `--recover` must change. A manifest with an ID has version 4.
