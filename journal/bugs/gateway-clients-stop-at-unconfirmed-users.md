# Clients of a gateway did not retry while its users were unconfirmed

**Found by** a model that checked [the lease of a gateway's users](emptied-machine-keeps-removed-user.md), before any release had it. After 40 s without a majority, the debit of the Python example failed at once, although the majority returned 2 s later. With 0.4.0 it succeeded.

**Cause.** The gateway answered `CLUSTERDOWN`, which no gateway of 0.4.0 does. Its manual lists only `TRYAGAIN` and `UNCERTAIN` as retryable, so the examples neither retry other errors nor change to another gateway.

**Fix.** A gateway answers `TRYAGAIN`, also to `AUTH`. A node still answers `CLUSTERDOWN`.

**Tests.** `TestGatewayOfAWipedMachineAdmitsNoUserUntilItHasTheDocument`, `TestRestoredMachineAdmitsNoUserUntilAMajorityHasStatedTheRevision`, `TestUnconfirmedUsersAreNoAuthenticationError`.
