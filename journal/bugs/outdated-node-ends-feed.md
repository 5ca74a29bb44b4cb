# A cut-off node reported the end of a feed that had continued

A model tester of the core partitioned one machine, and added a retired shard again on the others. That machine's node and gateway reported the former end of the stream, and `FEEDHISTORY` for a valid cursor. Their `FEEDS` omitted new shards.

A node answered `FEEDS`, and the reads of a starting or retired shard, from its copy of the document, without a lease or a quorum.

These answers, and those of an emptied shard's own nodes, now wait for a proof that began after the request. The node takes the first of these, and otherwise replies `TRYAGAIN`:

1. A quorum read finds a shard without a slot table, and the document has never planned a move.
2. The configuration group confirms its document, which the node then takes.
3. Quorum reads of all shards find no move that the document has not drawn. A new shard gets its first record from such a move.

A gateway's shared connection gets `ASK` instead of the wait. Refusing only on an isolated node would have left its first second, and pauses.

Tests: `TestFeedAnswerFromTheDocumentNeedsAConfirmation`, `TestFeedReadIsRoutedByTheConfirmedDocument`, `TestConfirmationDoesNotPauseTheConnectionOfAGateway`, `TestRetiredFeedNeedsTheGroupOrTheShards`.
Cost: Those commands take a round of admin requests, which concurrent ones share. Once slots have moved, they fail while both the group and a shard have no leader, and a consumer or archiver that starts then reads no shard. Reads of shards with slots are unchanged.
At first, large clusters [refused some `FEEDS`](feed-confirmations-overload-large-cluster.md) under load.
