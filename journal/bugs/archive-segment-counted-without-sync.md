# The archiver counted a segment whose directory it could not sync

**Found by** a checker, who searched the code for other uses of state after a [failed write](failed-batch-releases-shared-log.md). It was not shown on processes.

**Cause.** In an archive on a file system, a creation links the object and then syncs its directory. After a failed sync, the archiver repeats it. The link then failed because the object existed, and that error was joined with the next failure of the sync.
The archiver took the existing, equal segment as stored, and reported its times as archived. A power loss before the next successful sync could erase it.

**Fix.** A failed sync replaces the error of the link.

**Test.** `TestObjectDoesNotExistUntilItsDirectoryIsSynced` fails without the fix.
