# A new consumer omitted the last shard of a cluster of 0.4.0

A model tester of the clients emptied shard 0 of 3 on 0.4.0. The new `leasekv feed` printed 12 of 30 writes, and kept running. The [fix for emptied shards](feed-omits-emptied-shard.md) had caused this.

The client took the length of the reply to `FEEDS` for the number of shards, but 0.4.0 lists only those with slots.

It now parses the keys, so consumers and the archiver follow the highest shard. 0.4.0 serves no feed of the emptied one, and the records of a moved key must follow those in it. `FollowFeed` therefore fails once a shard stays unlisted for `RetryTimeout`, and `NewFeedCheckpoint(FeedEnd)` at once.

Test: `TestFeedFailsIfTheNodesOmitAShardBelowTheHighest`.
Cost: On such a cluster a new consumer needs upgraded nodes, or a slot in that shard. A consumer of 0.4.0 runs, but omits the emptied shard's records.
