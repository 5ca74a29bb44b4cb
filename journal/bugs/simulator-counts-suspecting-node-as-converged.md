# The simulator counted a node that suspects a rollback as converged

**Found by** the simulator, in seed 112137702 at e51b603. Two of three nodes were connected, and elected no leader.

**Cause.** One of them suspected a rollback. It had applied every entry, so the simulator took the shard for converged, and made the leader faulty. The node could not vote yet, so no healthy majority remained.

**Fix.** Convergence also requires the end of every suspicion, within the same time limit.

**Test.** `TestConvergenceWaitsForTheEndOfASuspectedRollback`.

**What remains.** The suspicion lasted although both peers had answered. A leader answers a probe like a node that cannot vote, so with three voters it makes a majority seem suspected.
The node therefore waits E and recovers through that leader, and until then the shard tolerates no failure.
Counting the known leader's answer would be unsafe, because that node may have restarted on a rolled-back volume. Telling the two apart needs a new field in the answer, which was not tried.
After a real rollback the wait breaks no promise, because the node counts as lost (P1, P6). After a false suspicion, the loss of another voter is the README's known issue that `power_loss_keeps_only_timestamp.py` shows.
