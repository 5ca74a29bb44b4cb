# Requests to a failed shard used up the time of those behind them

**Found by** a model tester. Behind two writes to a failed shard, a debit for a working one got `TRYAGAIN` without an attempt. By reading, a write that was not admitted yet could also execute after an earlier one to its slot had got `TRYAGAIN`.

**Cause.** The timeout ran during the wait for admission. A refusal reached only the admitted writes.

**Fix.** The timeout starts with the first attempt, unless a request has timed out on the same shard meanwhile. Without that exception, each window of a pipeline to the failed shard would take another timeout. A refusal reaches every write to its slot that has arrived.

**Tests.** `TestFailedShardTakesNoTimeFromAnother` and `TestRefusalReachesTheWritesThatHaveArrivedBehindIt`.
