# A recovered shard could confirm an outdated list of feeds

The author of the fix in [outdated-node-ends-feed](outdated-node-ends-feed.md) found this by reading. It was not shown on processes. Without the configuration group, an outdated node could omit a new shard from `FEEDS`, or report a false end of its stream.

The shards' slot tables proved that no later move had begun, but `recover` and `restore --shard` can discard the log of that move.

A shard that awaits a reassignment now confirms no report, and the confirmed tables must together hold all slots. That also covers a log from before the shard had any.

Tests: `TestShardsConfirmTheFeedsOnlyIfTheyHoldAllSlots`, `TestKilledRecoveryLeavesTheSlotsDisabled`.
Cost: Until the reassignment, `FEEDS` needs the group.
