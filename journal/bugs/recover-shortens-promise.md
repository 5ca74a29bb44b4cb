# A fence shortened a promise

**Found by** a model tester of backup and restore.

**Symptom.** After a change to a shorter election timeout, the new epoch acknowledged a debit while the isolated old leader still answered from its lease.

**Cause.** The fence replaced the stored duration with the node's configured timeout.

**Fix.** It takes the longest of the stored promises and timeouts of all responding members, and of the command's cluster file. A duration that only lost disks knew cannot be recovered.

**Tests.** `TestSeedWaitsForTheLongestPromise`. The tester's script, with `--remove-unreachable`, sees the first debit after 10.5 s instead of 4.3 s, and no stale read.

**Cost.** The longer wait. A seed of the previous release waits only its own timeout.
