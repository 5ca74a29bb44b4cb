# A start that ended before it recorded its suspicion hid a restore in place

**Found by** a model tester of the [fix for temporary manifests](temporary-manifest-hides-restore.md). A power loss undid the label, the segments were restored in place, and the other holder was down.
The first start was killed just before it renamed its manifest, or that rename failed. The next start served the old balance, in 8 of 8 runs.

**Cause.** Before each rename, the boot record got the stamps of both manifests. The next start found the old one there, took the end of the log as known from this boot, and skipped the check of the modification times.

**Fix.** The boot record keeps the previous stamp only if it already holds it.

**Test.** `TestKilledStartHidesNoOverwrittenSegment` kills the start at each operation. The tester's script passes 4 of 4 runs.

**Cost.** The second start repeats the checks of the first. `chmod -R` on a majority after a power loss therefore stops the shard even if an unfinished start lies between them.
