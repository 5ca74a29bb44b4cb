# A moved key's records arrived out of order

A model tester of slot moves saw `leasekv feed` print a write after a move before one from before it.

The shards were read independently.

`FollowFeed` delivers a `slots-in` only after its `slots-out`, and `archive feed` orders its output by the moves.

Tests: `TestFeedAndArchiveFollowResizes`.
Cost: A target's records wait for a source that is unavailable.
