# A supervisor restarted a removed node

**Found by** a model tester of the operator's tools, who saw "the cluster file has no node with id" in the logs during changes of members. No client was affected.

**Cause.** A removed node runs for 2 s more to redirect its clients. If it exited meanwhile, its supervisor started it again with a members file that lacked it.

**Fix.** A supervisor starts only nodes that its members file lists.

**Tests.** `TestSupervisorDoesNotRestartARemovedNode`, on real processes.

**Cost.** None.
