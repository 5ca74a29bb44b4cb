# The removal of old authorities skipped its check of the nodes

**Found by** a model developer. On a host without `admin.secret`, `certs remove-old-authorities` succeeded while nodes still used old certificates. Its `ca.pem` would have split the cluster.

**Cause.** Every failed query counted as a stopped node, and a stopped node as harmless.

**Fix.** A node of each machine must confirm the current files. The command authenticates with a machine's certificate, which the issuing host has anyway.

**Tests.** `TestOldAuthoritiesStayUntilEveryMachineConfirmsItsFiles`, on real processes.

**Cost.** A machine that is down must be started, or its nodes moved, before the last step of a rotation.
