# An export during a move omitted or repeated keys

A model tester of slot moves got verified files that lacked up to 3,000 keys, or had them twice.

Each shard was copied once, with the records that it was importing or purging.

A part has only served slots, and shards are copied again until each slot is in exactly one part.

Tests: `TestExportsStreamsAndRestoresDuringMoves`.
Cost: An export fails after 30 rounds with moves.
