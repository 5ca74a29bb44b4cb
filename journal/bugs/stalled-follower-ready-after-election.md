# A follower with a stalled disk stayed ready after an election

**Found by** a model tester of monitoring. Its `/readyz` was 200 although it had synced none of the last writes.

**Cause.** A leader never reported a follower as lagging before its first response in the term, and a stalled follower cannot respond until its promise is synced.

**Fix.** The [single definition of a lagging follower](stalled-majority-reported-healthy.md) covers it.

**Tests.** Those of that fix, in `raft/lag_test.go`. Both variants of the case pass on real processes.

**Cost.** None.
