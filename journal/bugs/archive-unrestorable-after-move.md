# No restore followed a slot move

A model tester of slot moves moved one empty slot. `archive check` passed, and `restore --archive` failed.

The restore demanded the even slot map and refused slot events, and `check` applied neither rule.

Both use `chainIndex`, which follows each slot from its base through the moves.

Tests: `TestFeedAndArchiveFollowResizes`, `TestExportsStreamsAndRestoresDuringMoves`.
