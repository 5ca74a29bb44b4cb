# The archiver stored five bases a second of an empty shard

A model tester of slot moves retired three shards and created them again. Unreleased code stored up to 158 bases of each while it waited for its slots.

[A base is due after a shard's first record](restore-from-first-base-drops-feed.md). The feed of a reused number ends after the records of its predecessor, so each base seemed to lack them.

A base that lacks records is now repeated only once the chain has grown.

Test: `TestEmptyShardWithAReusedNumberGetsOneBase`.
