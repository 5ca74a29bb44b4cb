# An import succeeded with most keys missing after its source restarted

**Found by** a model tester of the operator's tools: `--expect-count=600000` exited with 0 and 20,015 keys.

**Cause.** The comparison reads the source again, so it cannot miss what the source has lost. The library reconnects silently, and `run_id` and the role were read only at the start.

**Fix.** Each new connection and the end of each scan check both. Each scan also requires the initial count of keys without a TTL, and the initial count of all keys less `expired_keys`, which detects `FLUSHALL` and eviction.
The state file keeps the first count until a comparison completes, so that the repeat fails too. Each block of a CSV file must have the hash of its first read, because a writer can preserve the size and the time.

**Open.** Added keys can hide deleted ones in the counts: `TestKnownIssueAddedSourceKeyHidesADeletedOne`. The loss of keys with a TTL fails the run, but not its repeat: `TestKnownIssueRepeatedImportAcceptsTheLossOfExpiringKeys`. No fix of either was attempted.

**Test.** `TestImportFailsIfItsSourceLosesKeys` and `TestModificationWithTheSameSizeAndTimeIsDetected`.
