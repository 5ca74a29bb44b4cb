# A feed read was answered from another shard's feed

A model tester of slot moves polled shard 0's stream while the slot of its hash tag moved, and got shard 1's records or `FEEDHISTORY`.

The target queued the read for its slot without checking the stream's name.

The number in the key selects the shard before the read is queued, whichever shard has the slot.

Tests: `TestExportsStreamsAndRestoresDuringMoves`.

A model tester of the core later got `FEEDHISTORY` with another shard's end in a cluster of both releases. With one reader at each node of the target through 36 moves, and each node as its leader in turn, the node of 0.4.0 gave that reply 6 times, and the two of this release never. That release cannot be changed.
