# After an interrupted restore on new hosts, no gateway reached the shard

**Found by** a model checker of the fix for restores on new hosts. `restore --shard` was killed after it had loaded the data. `status` showed the shard as `ok`, the repeated command said only that it never overwrites data, and the gateways and the archiver did not reach the shard.

**Cause.** The command records the new addresses in the document last, and the reconciler cannot fetch them from the former hosts.

**Fix.** If the document lacks the addresses of a selected shard, the refusal names `leasekv recover --force`, which records them.

**Test.** `TestRepeatedRestoreOnNewHostsNamesTheCommandThatRecordsThem`.

**Not fixed.** Until that command runs, `status` with the edited cluster file shows the shard as `ok`. `TestKnownIssueStatusSucceedsWhileNoGatewayReachesAShardRestoredOnNewHosts` shows it.
