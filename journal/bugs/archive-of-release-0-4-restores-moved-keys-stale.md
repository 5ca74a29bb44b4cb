# An archive of 0.4.0 restored old values of moved keys

A model tester of upgrades read an archive that 0.4.0 had written during a move. Unreleased code exported the moved keys as they were before it, where 0.4.0 refused.

The reader trusted headers, and those of 0.4.0 state no moves and may state outdated slots.

New headers are marked. For the others, the reader takes the moves from the records, and the slots from the base's table. The archiver replaces unmarked newest bases at its start.

Tests: `TestMoveInAnArchiveOfRelease040IsFollowed`, on an archive that 0.4.0 wrote.
Cost: One base of each shard after the upgrade.

## A check without the private key

It cannot see these moves, and listed times that a restore refused. It now omits the times that depend on such objects, and fails with the cause.
A shard keeps its slot table from its first move on, so a base of this release without one clears the earlier objects of its chain. The check of a cluster without moves therefore passes again once the archiver is upgraded.

Test: `TestCheckWithoutTheKeyListsOnlyTimesThatNoEncryptedMoveCanAffect`.
