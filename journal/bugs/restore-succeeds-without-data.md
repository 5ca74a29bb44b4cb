# restore took another command's epoch for its own

**Found by** a model tester of backup and restore.

**Symptom.** The seed failed, `recover` started the shard from the log of `init`, and the waiting `restore` reported success for an empty shard.

**Cause.** The wait accepted any later epoch, and `recover` took a log without data for one worth continuing.

**Fix.** Both commands succeed only for their own epoch and epoch ID. They fail if the seed restarts without the epoch, or is its only holder and silent for 30 s. `recover` needs `--start-empty` if a restore has fenced the shard and no data has arrived.

**Tests.** `TestOnlyTheOwnEpochCompletesACommand` and `TestRecoveryAssessment`. The tester's script passes.

**Cost.** A command fails if its seed is down for over 30 s, although the epoch may complete later.
