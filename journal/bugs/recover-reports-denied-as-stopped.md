# recover took an access error for a stopped shard

**Found by** a model tester of the commands' checks.

**Symptom.** A read-only user was told that a healthy shard cannot elect a leader, and to add `--force`.

**Cause.** Every failed query counted as a lost member.

**Fix.** An access error ends the command. A shard without any response is reported as unknown, and `--force` is advised only if a plan can be executed.

**Tests.** `TestRecoverWithoutTheAdminRoleReportsOnlyThat`. The tester's script passes.

**Cost.** None.
