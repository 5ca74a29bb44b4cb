# With a machine down, a settings plan restarted the configuration group forever

**Found by** a model tester of the operator's tools. The group had no leader in 28 of 40 samples, and the replacement of the machine stalled. In a partition, `setting set memory_limit_mib` also waited until its timeout.

**Cause.** The plan restarted the group's node before any quorum check and before it recorded anything. That ended the reconciler, and each successor began again. It also waited without a limit for a machine that responded but could not fetch the document.

**Fix.** The plan waits until the shards can do without the machine, and records the group's processes before it stops one, as a restart plan does. After 12 s, a machine without the document is deferred like a silent one.

**Cost.** One more quorum check for each node, and one more write of the document for each machine.

**Tests.** `TestSettingsPlanStopsNoProcessWhileAMachineIsNeeded`, `TestSettingsPlanDefersAMachineThatDoesNotFetchTheDocument`.
