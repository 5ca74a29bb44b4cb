# The feed skipped new records of a restored shard, or of a reused shard number

A model checker of [the feed's start](feed-from-oldest-reorders-moved-key.md) found this on real processes. No release has it.

- A consumer started from `oldest` while shard 2 was retired. After a resize had added a shard 2 again, it received 205 of 300 new writes, and reported the others as skipped.
- A consumer was killed inside the skipped range. The source was restored with `restore --shard`, the slot returned to it, and the resumed consumer skipped a new write.

The rules that skip a moved slot named a record only by its number. A restored or new shard repeats those numbers in another history.

Each rule now names the histories of the scanned records, and applies to no other. Ordering the histories does not suffice, because that of a new shard can be below that of the retired one.
The start also compared the end of a retired shard with the numbers of its successor, and would then repeat its scan without end. It now compares only a position that it selects again, which is the oldest. Only a unit test showed that.

Tests: `TestFeedSkipsNoRecordOfAnotherHistory`, `TestFeedSkipsTheRecordsOfEachScannedHistory` and `TestFeedStartsAtTheEndOfARetiredShardWhoseNumberIsReused`.
Cost: 14 bytes for each history in each rule of a cursor.
