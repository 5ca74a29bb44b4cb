# A restore from a shard's first base dropped its feed

A model tester of the archive started the archiver before the first write, and restored the shard. The balance had a debit whose record no cursor returned.

That base had no active feed, so the replay applied the records without keeping them.

`ReplayFeedRecord` begins the feed with record 1, at the default capacity. The archiver takes another base after a shard's first record, which has the configured one.

Tests: `TestRestoreFromABaseBeforeTheFirstWriteContinuesTheFeed`.
Cost: One more base of each shard of a new cluster.
