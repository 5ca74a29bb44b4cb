# A rotation of the authority omitted new machines

**Found by** a model tester of security. After members had changed through another cluster file, the documented steps split the cluster.

**Cause.** `certs` and `remove-old-authorities` took the machines from the local file.

**Fix.** Both ask the running nodes for the members, and the removal also requires that each responding node uses the current files.

**Tests.** `TestAuthorityRotationCoversMachinesThatTheClusterFileLacks`. The case passes on real processes.

**Cost.** Both commands wait for the nodes to answer.
