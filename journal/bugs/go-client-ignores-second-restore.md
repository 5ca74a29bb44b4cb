# The Go client did not follow a second restore

**Found by** reading the documented limits, and reproduced on real processes.

**Symptom.** A client dialed a restored cluster. After another restore of the same backup on the same machines, all its requests failed.

**Cause.** It followed only backups of origins that it had used, and it had never used the backup's source.

**Fix.** It also remembers the sources and epochs of the nodes that it accepts, and follows a restore of such a source in a later epoch. Without the epoch it would follow the returning directories of an earlier restore.
Epochs count minutes, so two quick restores had the same one. An empty node now reports the epoch of its [machine record](foreign-majority.md), which `restore` exceeds.

The lead that a client returns to the origin from before a restore was [fixed already](go-client-switches-to-restored-copy.md).

**Tests.** `TestSecondRestoreOfOneSourceIsFollowedOnlyInALaterEpoch` and `TestEpochExceedsTheOneThatAnEmptyNodeRemembers`. On real processes, one client followed two restores within 9 s.

**Cost.** None.
