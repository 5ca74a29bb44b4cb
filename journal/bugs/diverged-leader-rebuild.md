# A diverged leader's copy outvoted the intact node

**Found by** a model tester of the documented limits. Of three nodes, one recovered from a leader whose state was in dispute, and the node with the debit discarded its data.

**Cause.** The hash of a recovering node counted, and the leader withheld snapshots only while the differing follower responded.

**Fix.** A leader with an unconfirmed state readmits no recovering node and does not count its hash. While any follower differs, it sends no snapshot. A chained checksum was not added, because terms are unique without it.

**Tests.** `TestCopyOfDivergedLeaderDoesNotOutvoteIntactNode` in the simulator. The case ends in a refusal on real processes, but its set-up meets the conflict check before a divergence arises.

**Cost.** A shard of three with one diverged and one empty node needs `recover`. One whose differing follower stays down cannot catch up the third by a snapshot until the leader changes.
