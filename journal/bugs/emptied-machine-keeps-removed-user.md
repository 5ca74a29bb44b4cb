# `user remove` succeeded while a partitioned gateway admitted the user

**Found by** a model tester of the core. The gateway of a machine without nodes was cut off. `user remove` exited with 0, and the gateway held a write of that user until the partition ended. 0.4.0 does so too.

**Cause.** The command took a timeout for a host that is switched off. It cannot tell them apart, and the document keeps retired machines, so failing would make every later command fail.

**Fix.** A machine's gateway has a lease of 30 s while the machine has no nodes, or each of them is stopped or has no leader, as when they were replaced during the partition. Renewing it takes the same majority as on a [restored volume](restored-volume-readmits-removed-user.md).
When it expires, the gateway admits nobody and fails the writes that it holds. Unless the host has refused the connection, the command waits for that expiry.

A lease for every gateway would let a fault of the admin ports stop all payments, so a machine needs none while one of its nodes has a leader, or runs and cannot be asked.

**Tests.** `TestGatewayOfAMachineThatMayHaveLostItsNodesNeedsAMajority`, `TestRetiredMachineAuthenticatesOnlyWhileItsGatewayListens`, `TestWaitingWriteFailsOnceTheUsersAreUnconfirmed`. The tester's case passes, also if the partition precedes `member move`.

**Cost.** With a silent retired host, a command that can withdraw access took 44 s, of which 32 s are that wait. Each secured gateway asks a node of its machine every 5 s. After 30 s without a majority it answers `TRYAGAIN` instead of holding requests.

**Limits.** A gateway of 0.4.0 has no lease. The first term has [its own rule](replaced-machine-admits-former-users.md).
