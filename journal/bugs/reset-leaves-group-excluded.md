# The configuration group stays excluded after a return to earlier directories

**Found by** a model tester of the recovery procedures. After an abandoned restore and `machine reset`, all nodes of the group reported a foreign history.

**Cause.** The record of a node for the current boot was keyed by ID and address, which the restored group shared. `machine reset` knew only the nodes of the shards.

**Fix.** The key includes the ID of the group. With `--data-dir`, `machine reset` also deletes that record and the identity file of the group.

**Test.** `TestGroupReturnsWithTheDirectoriesFromBeforeARestore`.
