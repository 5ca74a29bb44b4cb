# A damaged snapshot ended a leader whose memory was intact

**Found by** a model tester, by reading the code. It was reproduced in a test, not on real processes.

**Symptom.** A leader found a checksum mismatch while it sent its snapshot, exited, and then had to recover. If that follower was its only peer, the shard lost its last current copy.

**Cause.** Every error of a transfer was final.

**Fix.** The leader ends its transfers and writes a new snapshot from memory, at the same index if it has applied nothing since. A second damaged snapshot still ends the process, or a failing disk would keep the follower waiting.

**Test.** `TestLeaderReplacesItsDamagedSnapshot`. The simulator's `bit-flip-while-running` injects the fault.

**Cost.** One snapshot. A node that restarts before it is written recovers as before.
