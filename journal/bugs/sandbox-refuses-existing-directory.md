# A machine did not start in a sandbox that hides the parent of its directory

**Found by** the model checker of [the sync of new directories](new-directory-counted-without-sync.md), on real processes. No release has it.
Landlock allowed the existing data, identity and backup directories, but not their parent. `machine` and `backup` failed with "permission denied", whereas 0.4.0 ran.

**Cause.** `vfs.CreateDirectory` asked access(2) whether it could read the parent of an existing directory, and then had to open it. Landlock restricts only the second call.

**Fix.** It omits that sync if the open is refused. A directory that it has just created still needs the sync.

**Test.** `TestCreateDirectoryAcceptsOnlyAnExistingDirectoryInAParentThatCannotBeOpened` fails without the fix.
