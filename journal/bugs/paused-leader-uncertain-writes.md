# A pause of the leader ended its writes as `UNCERTAIN`

**Found by** a model tester. After a `SIGSTOP` of 2 s, every write in flight was uncertain and applied.

**Cause.** `request_timeout` counted time in which the leader did not run.

**Fix.** A leader with writes in flight that wakes at least half a timeout late restarts the timeout. It does so once between two advances of the shard.
Subtracting all lateness was rejected: a lagging leader without a majority would never answer.

**Tests.** `TestWriteOutlastsAPauseOfTheLeader` and `TestRepeatedPausesDoNotExtendTheTimeoutOfAStalledShard`. On real processes all 9,411 `INCR`s returned their integer.

**Cost.** A stalled shard whose leader also pauses answers up to one timeout later.
