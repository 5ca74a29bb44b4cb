# A delayed last write looked like a restored copy

**Found by** a model tester of the fix for rollbacks.

**Symptom.** All disks delayed a debit by 400 ms, and the power failed right after the reply. The nodes recovered, so the shard stayed down.

**Cause.** The segment was modified long after the time in its last batch, and only the check of each second would have explained that.

**Fix.** A late timestamp is no proof, so it starts no recovery. The node suspects a rollback, which ends once every voter has answered, unless a majority suspects one. Two further rules make that rare. A batch whose timestamp is late completes only after a new manifest. An injected delay also renews the time in the batch: unlike a slow disk, it holds the write back before the kernel sets the timestamp.

**Tests.** `TestPowerLossDuringLateWriteCausesNoRecovery` and `TestLateWriteCausesNoRecovery`.

**Cost.** Two more syncs for a write that a pause has delayed by 250 ms. A power loss during them makes the node wait for every voter, or for a leader.
