# Consumers skipped an emptied shard's records

A model tester of slot moves resumed `leasekv feed` after a shrink, and got 202 of 300 debits with status 0. A model tester of upgrades found the same once 0.4.0 had written the document, which drops the retired streams.

A feed was addressed through a slot of its shard, and entries of the checkpoint beyond the listed shards were ignored.

The number in a stream key selects the shard, and a retired stream stays listed. `FollowFeed` fails if a known stream stays unlisted for `RetryTimeout`. The archive's lag omits such a stream.

Tests: `TestFeedAndArchiveFollowResizes`, `TestCheckpointWithAnUnlistedShardIsAnError`, `TestLagOmitsAShardThatHasNoFeed`.
Cost: A checkpoint that names a shard which 0.4.0 retired must be edited.
