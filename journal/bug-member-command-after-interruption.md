# A member command failed after an interrupted one

- **Found by** a model developer.
- **Symptom.** The command failed with "another command has changed the shard", although no other was running.
- **Cause.** It planned from the applied layout while the last step of the interrupted command was still uncommitted. That step then took the revision of its own first step.
- **Fix.** Before planning, it waits for each leader to apply what its log holds.
- **Test:** `TestPlanIncludesTheUncommittedStepOfAnInterruptedCommand`, on real processes.
- **Cost.** A command starts up to 3 s later if a shard has no leader or cannot commit.
