# A restore from an archive brought back a removed user

**Found by** a model that compared the manual's promises. A current archive is to lack at most 2 s, but only bases hold the users and settings, and they are 6 h apart. Only a newer `users.toml` on the operator's host prevented it.

**Fix.** The archiver already read the configuration every 2 s. A change of the users or settings now makes a base of the first shard with slots due, and a restore takes them from the newest base.
It cannot read an encrypted base, so it also takes one at its start if the cluster has users or changed settings.

**Test.** `TestArchiveFollowsEachChangeOfUsersAndSettings`. A restore with an outdated `users.toml`, 3 s after the last base, lacked the removed user and had the new setting.

**Cost.** One base of one shard for each change.
