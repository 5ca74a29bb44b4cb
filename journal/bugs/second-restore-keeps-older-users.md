# A second restore kept the users of the first backup

**Found by** a model tester of the operator's tools. A user that was removed before the second backup could write.

**Cause.** A restore stores the backup's users with the present time as their revision, and saved that in the operator's `users.toml`. The file then outranked every backup, and in a `recover` the source cluster too.

**Fix.** The file keeps the backup's revision, which also counts for equal users that an interrupted restore has stored. `restore` says when newer users win. `certs status` and `remove-old-authorities` accept a file that differs from the cluster's users only in its revision.
A checker of that fix killed one restore after it had stored its users, and that of a newer backup between saving the file and storing them. The repeat kept the older users in 3 of 3 runs, because the file had lost their revision. The previous file now stays as `users.toml.replaced` until the cluster has stored the new users.

**Open.** A file that an earlier release's restore has written still wins, now with that message: `TestKnownIssueUsersFileOfAnEarlierRestoreOutranksALaterBackup`.
No rule can choose correctly. These two histories were run with 0.4.0, and in both the backup has only `admin`:

1. `user add x`, an older backup, `user remove x`, the backup, and a restore of the older one with the installation's `users.toml`.
2. Some change of users, the backup, and `user add x`.

Both leave `x.secret`, and a `users.toml` with `admin`, `x` and a revision later than the backup. The files differ only in their random hashes and in that time. A restore must omit `x` after the first, and the manual of 0.4.0 promises to keep it after the second.
Refusing such files, or keeping only the access that both grant, would stop the second restore or lock out its application, during a disaster. The changelog has the step that replaces the file.

**Tests.** `TestEachRestoreTakesTheNewestUsersOfTheBackups`, `TestInterruptedRestoresKeepTheOriginalRevisionOfTheStoredUsers`.
