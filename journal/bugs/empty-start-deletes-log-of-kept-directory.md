# A start on an empty directory deleted the last writes of the directory that it replaced

**Found by** a model tester of backups. After a crash, the node directories were set aside for one start and then put back. About 80 of 344 acknowledged debits were gone.
Another model tester found that each start leaked a shared log if one node was on another file system.

**Cause.** The service tracked the users of a shared log by node ID, but it is a directory that names the log. A node without a shared log never reported that it needed none.

**Fix.** A node adds a file for its directory ID to the log before it opens a grant there. It removes that once the directory names no such log. The name is one that a service of 0.4.0 respects.
That also keeps the log of a node that is removed before it has loaded. A node on another file system now reports like the others.

**Tests.** `TestSharedLogIsKeptForADirectoryThatWasSetAside`, `TestNodeOnAnotherFileSystemReleasesSharedLogs`, `TestNewLogKeepsEveryLogOfAReplacedDirectory`.

**Failed attempt.** The first fix kept only the last four such logs. A model tester of that fix killed six later starts on empty directories, whose logs displaced that of the kept directory: 67 of 288 acknowledged debits were gone.

**Cost.** Nothing tells a deleted directory from a kept one, so each such log stays, with 32 to 64 MiB, until an operator deletes it. The service names it in a warning.
