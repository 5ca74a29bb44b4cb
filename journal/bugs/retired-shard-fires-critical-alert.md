# A retired shard fires `LeasekvShardNotServing` while a machine is down

**Found by** a model tester of slot moves, with Prometheus. A machine stopped within 5 minutes of a retirement, and the alert lasted until it returned.

**Cause.** While any target was down, the rule took each shard of the last 5 minutes for one whose machines had all failed.

**Fix.** Each supervisor exports `leasekv_shard_configured`. The rule uses past samples only if no target has that series.

**Cost.** One series for each shard and machine.

**Tests.** The second test of `alerts_test.yml`, and `TestPausedOrDeadNodeIsDownAndItsMachineIsLiveButNotReady`.
