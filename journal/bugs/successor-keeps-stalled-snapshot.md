# A successor kept a snapshot that a disk delayed

**Found by** a model tester of the [fix for alternating senders](snapshot-senders-alternate.md). A successor's first commit needed a snapshot, and the shard stayed down in two cases:

- The receivers' disks stalled, while a follower reached a current voter that the leader did not. Real processes with `fast` served after 31 s, and bf1060f after 0.2 s.
- Each disk job of the successor took 1 to 3 s. The simulator served after 11 to 33 E with the default timing, and after 0.6 E without the exemption.

**Cause.** The exemption of such a successor also disabled the rules that do not depend on round trips. A stalled receiver reports a busy job for 30 s, which counts as progress of the takeover.

**Fix.** Once no chunk has been stored for E/2, the successor releases to a follower that reaches a further voter, unless that voter is known to need a snapshot. After 2.4 s with syncs of over 500 ms, it may hand over to a faster node.
A first version counted the snapshot's receivers, and ended the whole exemption for a slow disk. The senders then alternated again on narrow links with slow disks.

**Cost.** A handover from a slow disk restarts the copy. At 100 KB/s that took 14 E instead of 7.5 E.

**Tests.** `TestSuccessorReleasesIfDiskDelaysItsSnapshot` and `TestSuccessorKeepsSnapshotOnNarrowLinksWithSlowDisks` in the simulator. The first case now takes 0.4 s on real processes, and the second 0.6 E.

**What remains.** A successor still finishes a copy that stores a chunk every E/2, even if another majority would need none, and keeps a disk whose syncs take less than 500 ms.
A check does not show whether the other voter needs a snapshot too, so a release during progress could alternate again.
At 100 KB/s, with receivers whose disk jobs take 3.5 s, the simulator did not serve within 30 E, with or without this fix. [Resent chunks](resent-chunks-delay-heartbeats.md) cause that.
