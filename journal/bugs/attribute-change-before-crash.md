# A backup of running nodes turned the next crash into an outage

**Found by** a model tester of storage.

**Symptom.** `tar --atime-preserve`, `cp -al` or `chmod -R` ran on a healthy cluster. After a later kill of all nodes, all were recovering.

**Cause.** The change times were recorded at one start and compared at the next.

**Fix.** The check that a node runs each second renews changed stamps. So that this cannot hide a restore over the running node, it first names the last batch in a new manifest, and reads the active segment back.
Within one boot, the boot record covers the second before the check (chmod-after-crash-stops-cluster.md).

**Tests.** `TestVerifyFilesRenewsStamps`. The three variants of the tester's script pass, also with the boot record deleted two seconds after the command.

**Cost.** Two manifest writes after each such command. A power loss before the renewal still causes a recovery.
