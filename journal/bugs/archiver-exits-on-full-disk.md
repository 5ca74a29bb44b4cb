# The archiver could not start on a full disk

A model tester of the archive suspected this from the code, and a unit test confirmed it.

A failure of the first segment ends the command, so retention never ran, not even with a shorter `--retention`.

After `ENOSPC`, the archiver deletes what has expired, and tries once more.

Test: `TestStartOnAFullDiskDeletesExpiredObjects`.
