# A trial restore took over the gateways of its source

**Found by** a model tester of backups. After a restore on the same machines, half of the debits at the source's gateway went to the copy.

**Cause.** `restore` copied a `gateway_port` that `setting set` had shared. A supervised gateway replaced any gateway of the same Unix user on its address.

**Fix.** `restore` omits `gateway_port`, and says so. A supervised gateway replaces only a child of its own supervisor, which keeps its process ID across a reload.
The successor makes that check from the socket's peer credentials, so it also protects a gateway of 0.4.0. A field in the handover request would not.

**Tests.** `TestGatewayOfAnotherSupervisorIsNotReplaced`, `TestRestoreChecksTheMemoryLimitOfTheBackupAndOmitsItsAddresses`.

**Cost.** A cluster whose `gateway_port` is not in its cluster file needs `setting set` again after a restore.
