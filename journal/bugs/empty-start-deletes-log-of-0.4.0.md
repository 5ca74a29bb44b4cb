# A start on empty directories deleted a shared log that 0.4.0 had written

**Found by** a model tester of the [fix for kept directories](empty-start-deletes-log-of-kept-directory.md). Machines of 0.4.0 were killed under debits, and this release started once without their node directories. 73 of 342 acknowledged debits were then gone.

**Cause.** Only a node of this release adds a file for its directory to a log. Without one, the log counted as unused.

**Fix.** Deletion needs proof. Each record names its directory, so a log is read before it is deleted, and stays until every such directory has left a `released-directory-ID` file in it. That holds whichever release ran the node or the service.

**Tests.** `TestLogIsKeptUntilEachDirectoryWithRecordsHasReleasedIt` fails without that condition. On processes, three runs lost nothing. The simulator does not run the retention, which uses the real file system and its locks.

**Cost.** Each deletion reads the log once, and so does each start of a service for a log that it keeps. A log of 0.4.0 with records of a directory that has since been removed or rebuilt stays, with the warning, until an operator deletes it.

**Limit.** A directory of 0.4.0 that names a log, but has no record in it yet, does not keep that log. It lacks no write, but recovers from its peers.
