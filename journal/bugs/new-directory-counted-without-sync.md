# A new directory was used after a failed sync of its parent

**Found by** a model checker, by reading. A unit test confirmed it; it was not shown on processes.

**Cause.** The archiver and a starting node sync a directory's parent only if they create the directory. After a failed sync, the next attempt found it and omitted the sync, so a power loss could erase it with its contents.

**Fix.** Both use `vfs.CreateDirectory`, which removes the new directory if that sync fails.

**Cost.** In a parent without read permission, every attempt fails, not only the first, until the operator creates the directory.

**Limits.** The sync is still omitted if the removal fails too, if the process is killed between the two calls, or by a concurrent caller that finds the directory between them.

**Test.** `TestCreationFailsUntilTheParentOfANewDirectoryIsSynced` fails without the fix.
