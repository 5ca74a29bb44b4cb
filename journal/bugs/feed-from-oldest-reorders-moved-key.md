# A feed from the oldest records delivered a moved key's newest record first

A model tester of the clients moved a slot, and wrote to its target until that had trimmed the `slots-in`. A new `leasekv feed` printed the key's values as 30, 100 and 90, and reported no gap.

The client orders two shards only when it sees a `slots-in`, and assumed that one before a cursor had been ordered earlier. That is false for `FeedOldest` and `FeedEnd`, which select a position in each shard separately.

Both now resolve to consistent positions (`client/feed_start.go`). The client scans the slot events, and advances a source past each `slots-out` whose `slots-in` may precede the target's cursor. `FollowFeed` yields the positions as empty batches before any record, so a saved checkpoint keeps them. If such a source has an explicit cursor, it fails with `ErrFeedTrimmed`.
`archive feed` has no such start: it follows each slot through the archived moves.

Tests: `TestFeedFromOldestSkipsRecordsOnlyBeforeAGap`, `TestFeedStartsAtASuffixOfAKeyThatMovesMeanwhile`, `TestFeedFailsIfAFixedCursorPrecedesAMoveWithATrimmedSlotsIn` and `TestFeedFromOldestSkipsTheSourceOfAMoveWhoseSlotsInIsTrimmed`.

Cost: a start from `oldest` waits for all shards. If one is trimmed, it reads the retained records twice, which added 0.4 to 1.3 s with 2 shards of 32 MiB on 3 CPUs. The source's records of other keys before that `slots-out` are skipped too, as they can be if the move is unfinished or its target was restored.

## Open

After a `recover` or `restore --shard`, a shard can lose slots without a `slots-out`. Once the new owner has trimmed its `slots-reset`, no event connects the two feeds. A fix would compare the slot of every scanned record with the slot map, and has not been tried.
The case follows from the code, and was not shown on real processes. Test: `TestKnownIssueFeedFromOldestMissesATrimmedSlotsReset`.
