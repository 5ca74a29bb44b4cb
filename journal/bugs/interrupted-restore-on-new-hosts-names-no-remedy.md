# After an interrupted restore on new hosts, no gateway reached the shard

**Found by** a model checker of the fix for restores on new hosts. `restore --shard` was killed after it had loaded the data. `status` showed the shard as `ok`, the repeated command said only that it never overwrites data, and the gateways and the archiver did not reach the shard.

**Cause.** The command recorded the new addresses in the document last, and the reconciler cannot fetch them from the former hosts.

**Fix.** It records them after the fence and before the load, as a plan records a node before any step names it. The first fix only made the repeated command name `leasekv recover --force`.

**Test.** `TestRunningMachinesReachAShardWhoseRestoreOnNewHostsWasInterrupted`.
