# A shard at its memory limit was reported as ok

**Found by** a model tester of monitoring. Debits got `OOM` while `status` and the page showed nothing.

**Cause.** The list of problems ignored the limit.

**Fix.** It compares the leader's memory with the limit.

**Tests.** `TestShardAtItsMemoryLimitHasAProblem`. The case passes on real processes.

**Cost.** None.
