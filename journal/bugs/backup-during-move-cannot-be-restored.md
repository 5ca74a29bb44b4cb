# A backup that was taken during a slot move could not be restored, or restored deleted keys

**Found by** a model tester of slot moves. `backup verify` passed, and `restore` failed with "a key of slot 1775 occurs twice".

**Cause.** A shard file also holds the records of slots that are being imported or purged. The merge filtered them by the slots of the restored shard, but not by those that the manifest gives the file.

**Fix.** Each file contributes only the slots that are in both sets. That also repairs existing backups.

**Test.** `TestMergeIgnoresRecordsOfSlotsThatAFileDoesNotOwn`.
