# A late last write stops a shard that has lost a voter

**Found by** a model tester of the fixes for rollbacks. **Open.**

**Symptom.** All three nodes were killed while the file system of one was frozen, and `/dev/shm` was emptied. That node and one other returned, and served nothing. The previous release serves.

**Cause.** The kernel finishes the blocked write after the thaw, so the segment is modified long after the time in its last batch. The node suspects a rollback, and waits for every voter.

**Why it stays.** `rsync -r --inplace` of an older segment leaves the same files and timestamps. The missing voter then holds acknowledged writes, so any timeout of the wait would lose them.
Not tried: a system call before each write that blocks during a freeze. It would not cover a power loss that keeps the timestamp of an erased write.

**Way out.** Start the missing voter, or run `leasekv recover --force --remove-unreachable`. On real processes, both ended the wait without a lost write.
