# A second upgrade suspends a cluster that a048044 restored

**Found by** a model tester of the operator's tools.

**Symptom.** A cluster was upgraded, went back to a048044 through `restore`, and was upgraded again with all machines stopped together. Every node reported a `foreign history`, and no shard served.
`recover --force` ended the outage without a loss. A rolling upgrade is not affected, because a running leader overrides the record.

**Cause.** a048044 does not update the [machine record](foreign-majority.md), so it keeps the origin of the first upgrade, which contradicts the restored directories.

**Why it stays.** In both runs, this build records origin A, a048044 restores a backup as origin B on other directories, and all nodes finally start under this build on B.
In run 1, B is the current cluster. In run 2, B was a rehearsal: a048044 then ran on A again and acknowledged a debit, and B is mounted by mistake.
The directories, machine records and messages are the same in both, so serving in run 1 returns a stale balance in run 2. On real processes, run 2 was refused, and returned 40 instead of 30 once the records were deleted.
Timestamps do not help, because B is newer than the record in both. Nor do the lock tokens that a048044 leaves in `/dev/shm`, which name neither a node nor an origin.

**Fix.** None. The changelog has an upgrade step.

The expected failure `second_upgrade_suspends_shard` in test/knownissues shows the outage.
