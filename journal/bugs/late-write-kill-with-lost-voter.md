# A late last write stops a shard that has lost a voter

**Found by** a model tester of the fixes for rollbacks.

**Symptom.** All three nodes were killed while the file system of one was frozen, and `/dev/shm` was emptied. That node and one other returned, and served nothing. The previous release serves.

**Cause.** The kernel finishes the blocked write after the thaw, so the segment is modified long after the time in its last batch. The node suspects a rollback, and waits for every voter.

**Fix.** Before each log write, its goroutine writes zero bytes, which blocks during a freeze and sets no timestamp. Only then does it put the time into the batch. A process that is killed meanwhile writes nothing,
and one that survives records the time of the thaw. A stalled device needs nothing, because the kernel sets the timestamp before it waits.

**Tests.** `TestBeforeWriteCanChangeTheDataOfEveryKindOfWrite`. The tester's script failed before the fix, and passes five of five runs on ext4 and one of one on XFS.

**Cost.** One system call for each batch, away from the event loop.

**What remains, and why.** The label announces a write on ext4 and XFS (kill-keeps-only-timestamp.md). On a file system without extended attributes, or without ordered metadata, compare two runs in which the last batch on the disk has the time t0. In the first, the next write starts at t1, and a power loss keeps its timestamp but none of its sectors.
In the second, that write is acknowledged, a program overwrites the segment with its copy from t0 at t1, and a power loss undoes the label. Contents and attributes are equal, so the node acts alike.
If the other holder of the write is unreachable or restored too, serving would be a stale read in the second run. So the shard waits in both. A freeze or a pause that begins between reading the clock and the write,
and is followed by a power loss before the next manifest, leaves the same state. A synced record before a write would separate the runs on every file system. It was not built.

`power_loss_keeps_only_timestamp` in test/knownissues shows that state. Start the missing voter, or run `leasekv recover --force --remove-unreachable`.
