# A feed from the oldest records delivered a moved key's newest record first

A model tester of the clients moved a slot, and wrote to its target until that had trimmed the `slots-in`. A new `leasekv feed` printed the key's values as 30, 100 and 90, and reported no gap.

The client orders two shards only when it sees a `slots-in`, and assumed that one before a cursor had been ordered earlier. That is false for `FeedOldest` and `FeedEnd`, which select a position in each shard separately.

The client now scans the slot events (`client/feed_start.go`), and traces each slot backwards through them (`client/feed_filter.go`). It skips a slot's records before a `slots-out` whose `slots-in` may precede the target's cursor, and reports their count. The cursors name the skipped slots, so a saved checkpoint keeps them. If such a source has an explicit cursor, `FollowFeed` fails with `ErrFeedTrimmed`.
`archive feed` has no such start: it follows each slot through the archived moves.

A model checker showed three faults of the first fix on real processes:

- It advanced the source's cursor, which silently dropped the retained records of keys that had never moved. Only the moved slots are skipped now.
- It delivered nothing while one shard was down, also if no slot had ever moved. A shard without a slot table now starts at once.
- A source that `recover` took from a log before its `slots-out` has no event for the slot, and the values arrived as 100 and 30 without the trimmed 90. The trace now begins at the slots that each shard reports as served.

Tests: `TestFeedFromOldestSkipsRecordsOnlyBeforeAGap`, `TestFeedStartsAtASuffixOfAKeyThatMovesMeanwhile`, `TestFeedFailsIfAFixedCursorPrecedesAMoveWithATrimmedSlotsIn`, `TestFeedOfAShardWithoutSlotTableStartsWhileAnotherIsUnavailable` and `TestFeedFromOldestSkipsOnlyTheSlotsOfAMoveWhoseSlotsInIsTrimmed`.

Cost: a start from `oldest` sends `DBSIZE` to each shard. After a move it waits for all shards, and if one is trimmed, it reads the retained records twice and decodes them. A slot's records can also be skipped if its move is unfinished or its target was restored.

## Without `DBSIZE`

The third case remained for a user whose rules deny `DBSIZE`, because the client then knew no served slots. The slot map is no substitute: an outdated one would skip the records of a slot's present owner.
`FEEDREAD ... STATUS` now returns them, and the start sends no `DBSIZE`. Tests: `TestFeedTakesTheServedSlotsFromItsOwnReply` and `TestFeedSkipsTheRecordsBeforeATrimmedSlotsReset`.
