# The chaos check's consumer of the feed fell behind until its records were trimmed

**Found by** the [30-minute chaos run](../soak.md#31-minutes-on-16-cpus-at-60695859), where `FEEDTRIMMED` after 370 s left P9 inconclusive. The fault was in the check.

**Cause.** The consumer searched every record for the key prefix of each of the 64 shards. That took 7 us, in one goroutine, for 25,000 records a second on a host without idle CPUs.
`FollowFeed` delivers one page of each shard in turn, so the busiest shards fell behind first. From 240 to 285 s, a shard with 1,700 writes a second and one with 330 each got about 400 records a second.
The busiest was 164 s behind before the error. No shard was stalled, and the consumer uses no gateway.

**Fix.** One search for the start that all prefixes share skips a record of the background load, in 0.1 us. The same records are checked.

**Test.** `TestConsumerFindsTheShardOfEverySampledKey` and `TestSampledShardEqualsThatOfASearchForEachPrefix` cover the selection, and `BenchmarkSkipBackgroundRecord` the cost; no test fails without the fix.
We ran `random` with 64 shards and one seed for about three minutes on 12 overloaded CPUs, once each. Before, the busiest shard was 140 s behind and then trimmed. After, it was about 16 s behind at most, caught up, and P9 passed.
