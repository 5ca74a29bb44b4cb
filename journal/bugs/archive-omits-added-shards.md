# The archive omitted added shards

A model tester of slot moves grew a cluster from 2 shards to 3. A restore lacked 185 of 600 keys, and every check passed.

The archiver read the slot map once, and labelled each base with it.

It polls `FEEDS`, and a base states the slots of its own table. A restore fails unless each slot has a base. See [the archive](../archive.md#slot-moves).

Tests: `TestFeedAndArchiveFollowResizes`.
