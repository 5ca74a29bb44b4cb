# An import succeeded with most keys missing after its source restarted

**Found by** a model tester of the operator's tools: `--expect-count=600000` exited with 0 and 20,015 keys.

**Cause.** The comparison reads the source again, so it cannot miss what the source has lost. The library reconnects silently, and `run_id` and the role were read only at the start.

**Fix.** Each new connection and the end of each scan check both. Each scan also requires the initial count of keys without a TTL, and the initial count of all keys less `expired_keys`, which detects `FLUSHALL` and eviction.
Each block of a CSV file must have the hash of its first read, because a writer can preserve the size and the time.

Counts were not enough: added keys hid deleted ones, and a repeat could not tell lost keys with a TTL from expired ones. The first read now lists the digest and the expiry time of each key in a file beside the state.
The comparison, and the first read of each repeat, require every listed key that has over 5 s left. The list goes when a comparison completes and leaves no uncertain key.
The import thus covers the keys of its first complete read. A run that fails in that read has written nothing and leaves no list, so its repeat is a first import.

The counts also took a skipped hash whose last field expired for a loss. They now allow for expired fields, which Valkey 9.1 counts as `expired_fields` and Redis 8.8 as `expired_subkeys`.

**Cost.** 17 bytes of memory for each key, and up to 48 on disk while the import is incomplete. A million keys took 13.9 and 15.6 s instead of 13.8 s twice, and 104 MiB instead of 67, on three shared vCPUs.

**Test.** `TestImportFailsIfItsSourceLosesKeys`, `TestImportAndItsRepeatsFailUntilALostKeyReturns`, `TestIncompleteImportNeedsItsKeyLog`, `TestSkippedHashMayExpireDuringAnImport` and `TestModificationWithTheSameSizeAndTimeIsDetected`.
