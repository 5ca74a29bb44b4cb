# `recover` committed the addresses of an outdated cluster file

**Found by** a model tester of the operator's tools. `recover --force` succeeded with a file that had other client ports, and at their next start all machines failed to bind.

**Cause.** Its new revision copied the command's layout. Only `drain` and `member` compared that with the running nodes.

**Fix.** Before the fence, each responding member must confirm its own address, if the plan has a new revision.

**Tests.** `TestRecoverRefusesTheAddressesOfAnOutdatedFile`, on real processes.

**Cost.** One more query for each member.
