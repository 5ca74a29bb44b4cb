# A base without segments hid the times after it

A model tester of the archive started two archivers together. No explicit time could be restored until the next base.
`TestFeedAndArchiveFollowResizes` also failed under load, with a gap, when it killed the archiver right after a resize.

The newest base was selected although no segment had its chain: its writer had lost the race, or was killed within a second. The next writer also took such a base as proof that it knew the shard, began at the end of its feed, and missed the `slots-in`.

Restores, `check` and retention ignore a base that its chain does not reach. A shard without a chain is read from its oldest record, unless the archive is new.

Tests: `TestOrphanedBasesHideNoTime`, `TestShardWithOnlyAnOrphanedBaseIsReadFromItsOldestRecord`.
Cost: A restore to a time first reads the headers of the segments during each base's copy, as `latest` did.
