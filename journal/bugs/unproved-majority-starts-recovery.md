# A majority with unproved log ends began to recover

**Found by** the simulator, once it had [unwritable identity directories](paused-node-hides-rollback.md#an-unwritable-identity-directory). No release has it.
Of five voters, one was down and three rebooted with such directories. They heard the leader, which then lost power. With all five back, the shard needed `leasekv recover`.

**Cause.** A node that waits for every voter recovers through a leader after an election timeout. It did so even if no majority could finish that, and a recovering node never votes again by itself.

**Fix.** A node with an unproved log end recovers only if the leader and the voters that have answered without a suspicion are a majority. Until then it keeps probing them, [for a limited time](unproved-node-misses-new-voters.md).

**Test.** The simulator's `checkRebootsBesideALeader`, which also requires the recovery where such a majority exists.

**Cost.** One probe to each voter per heartbeat during that wait.
