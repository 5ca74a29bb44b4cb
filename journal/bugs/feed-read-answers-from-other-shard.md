# A feed read was answered from another shard's feed

A model tester of slot moves polled shard 0's stream while the slot of its hash tag moved, and got shard 1's records or `FEEDHISTORY`.

The target queued the read for its slot without checking the stream's name.

The number in the key selects the shard before the read is queued, whichever shard has the slot.

Tests: `TestExportsStreamsAndRestoresDuringMoves`.
