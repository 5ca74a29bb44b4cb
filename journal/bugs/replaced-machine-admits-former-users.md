# A replaced machine that started alone admitted its former users for 30 s

**Found by** a model that checked [the lease of a gateway's users](emptied-machine-keeps-removed-user.md). The machine's nodes were replaced and a user was removed while it was down. The command exited with 0, and the restarted gateway admitted that user.

**Cause.** The first term of the lease began with the gateway's start, without a confirmation.

**Fix.** A machine's gateway starts without a term. It gets one once a node of its machine has a leader, or a shard's majority has stated the revision of the users. A node that cannot be asked extends a lease, but begins none.
The first attempt precedes the listener, so a replacement of the gateway on a healthy machine refuses nobody. Until the first confirmation, a connection's `AUTH` waits for 2 s before it gets `TRYAGAIN`, which covers machines that start together.

**Tests.** `TestReplacedMachineThatStartsAloneAdmitsNoUser`, `TestStartingGatewayDelaysAuthUntilItsUsersAreConfirmed`.

**Cost.** A secured gateway that starts more than 2 s before any shard's majority answers `TRYAGAIN` instead of holding requests. Its start waits up to 2 s for a silent node of its own, and as long for a silent machine if its nodes have no leader. Requests pay nothing.
