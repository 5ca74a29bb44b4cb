# A second restore kept the users of the first backup

**Found by** a model tester of the operator's tools. A user that was removed before the second backup could write.

**Cause.** A restore stores the backup's users with the present time as their revision, and saved that in the operator's `users.toml`. The file then outranked every backup, and in a `recover` the source cluster too.

**Fix.** The file keeps the backup's revision, which also counts for equal users that an interrupted restore has stored. `restore` says when newer users win. `certs status` and `remove-old-authorities` accept a file that differs from the cluster's users only in its revision.

**Open.** A file that an earlier release's restore has written still wins, now with that message: `TestKnownIssueUsersFileOfAnEarlierRestoreOutranksALaterBackup`.
By the code, so do the users that a killed restore has stored, if the restore of another backup is then killed before it stores its own, and repeated. That has no test.

**Test.** `TestEachRestoreTakesTheNewestUsersOfTheBackups`.
