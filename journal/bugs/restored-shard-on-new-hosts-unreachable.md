# The other machines never reached a shard that was restored on new hosts

**Found by** a model tester of the operator's tools. After `restore --shard` with edited hosts had succeeded, the gateways of the other machines and the archiver kept dialing the former hosts.

**Cause.** The new epoch kept the layout's revision, and running processes adopt only a higher one.

**Fix.** If the addresses differ from the document's, the layout gets the next revision, once each member has confirmed its own. The command then records it in the document. A first attempt without that failed, because the reconciler asks the former hosts.

**Test.** `TestRunningMachinesReachAShardThatIsRestoredOnNewHosts`.

**Cost.** After such a restore, the addresses of that shard change only with `leasekv member`.
