# A new directory was used without a sync of its parent

**Found by** a model checker, by reading. A trace of a real node that was killed before the sync confirmed that its next start omitted it, and that it now makes it. No power loss was run.

**Cause.** The archiver and a starting node synced a directory's parent only if they created the directory. After a failed sync, after a kill between the two calls, or beside a concurrent caller, the next attempt found it and omitted the sync. A power loss could then erase it with its contents.
A machine's data, identity and security directories, and the ancestors of a backup, were created without that sync.

**Fix.** All use `vfs.CreateDirectory`. It creates one level at a time and syncs its parent, so only the deepest existing directory can lack that sync. Each call therefore begins with the sync of that one's parent.
It omits that for a mount point, and for a parent that the process cannot read and write, because it keeps no directory that it has created there.

**Cost.** A sync of a directory for each lock of a node's directory and each use of the identity directory, and two for each object of an archive in a directory. None is on the path of a request.
In a parent without read permission, every creation fails until the operator creates the directory.

**Limits.** A parent with write but without read permission cannot be synced. A new directory stays there if the process is killed before it removes it.

**Tests.** `TestCreationFailsUntilTheParentOfANewDirectoryIsSynced` and `TestCreateDirectorySyncsTheEntriesOfAKilledCall` fail without their fixes.
