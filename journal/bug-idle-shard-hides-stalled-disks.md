# An idle shard with stalled disks is reported as ok

**Found by** reading the fix for a stalled majority, and reproduced on real processes.

**Cause.** A stall shows only in an outstanding write.

**Fix.** Open, and not attempted. It needs a periodic write on every idle shard.

**Tests.** An expected failure in `test/knownissues`.

**Cost.** None.
