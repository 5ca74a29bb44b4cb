# A stop exited with 0 although a node's directory was unreadable

**Found by** a model checker, by reading. A unit test confirmed it; it was not shown on processes.

**Cause.** The check for writes that are only in `service/` ignored every error, not only that of a missing or damaged directory. After a temporary I/O error, an operator could have moved an incomplete directory.

**Fix.** Any error of a system call, except for a missing file, makes the stop exit with 1 and name the node.

**Limits.** A directory that another process has locked is not checked.

**Test.** `TestStopIsUncleanIfADirectoryIsUnreadable` fails without the fix.
