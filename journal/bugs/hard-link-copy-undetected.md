# A copy made of hard links passed as the original

**Found by** a model tester of storage.

**Symptom.** A cleanly stopped directory was saved with `cp -al` and moved back after further writes. The node voted, and a debit was lost.

**Cause.** The link kept the sealed manifest alive with its inode stamp, and a seal turns off the checks of change times. The seal was only a lower bound of the log.

**Fix.** Each replacement of the manifest erases the old file if it still has a link. In case the process dies just before that, a sealed log that has grown by more than the write in flight counts as a copy too.
That needs an exact seal, but a queued job could run after `SealDirectory` and lower its batch number. Jobs are refused from the seal onward.

**Tests.** `TestHardLinkCopyIsDetected` and `TestQueuedJobDoesNotChangeSeal`. The tester's script passes, with the boot record deleted.

**Cost.** One `open` and one `statx` for each manifest.
