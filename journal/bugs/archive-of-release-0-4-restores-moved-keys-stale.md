# An archive of 0.4.0 restored old values of moved keys

A model tester of upgrades read an archive that 0.4.0 had written during a move. Unreleased code exported the moved keys as they were before it, where 0.4.0 refused.

The reader trusted headers, and those of 0.4.0 state no moves and may state outdated slots.

New headers are marked. For the others, the reader takes the moves from the records, and the slots from the base's table. The archiver replaces unmarked newest bases at its start.

Tests: `TestMoveInAnArchiveOfRelease040IsFollowed`, on an archive that 0.4.0 wrote.
Cost: One base of each shard after the upgrade. Without the private key, `check` cannot see these moves.
