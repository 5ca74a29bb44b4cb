# A restart during the wait for every voter stopped a shard for good

**Found by** a model checker of the fix for [an unwritable identity directory](paused-node-hides-rollback.md#an-unwritable-identity-directory), whose author had named it as a cost. No release has it.
Three machines with read-only identity directories lost power. Two returned, waited for the third, and were restarted, as an operator who repairs the directories would do. When the third returned, every shard and the configuration group needed `leasekv recover`.

**Cause.** The suspicion of a rollback was durable, but not that it had no evidence. The next start took it for an ordinary one, which never ends if a majority has it.

**Fix.** The manifest stores that cause in a tagged field. Evidence at a later start clears it. Release 0.4.0 skips the field, and then has the ordinary suspicion.

**Tests.** The simulator's `checkRestartsWithoutRecords`, and `TestUnprovedLogEndOutlastsARestartUntilEvidenceAppears`. `TestLogEndIsUnprovedAfterARebootUnlessItsRecordWasKept` had asserted the loss of the cause, and now asserts the opposite.

**Cost.** None.
