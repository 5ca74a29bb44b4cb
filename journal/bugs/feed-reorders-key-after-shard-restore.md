# After `restore --shard`, a moved key's newest record arrived first

**Found by** a model tester of the clients. A key had moved to a shard that was then restored. A new consumer got its values as 30, 100, 90 instead of 100, 90, 30, without an error. 0.4.0 has the fault too.

**Cause.** The restored shard's feed begins anew, without its `slots-in`, and the Go client waited only at that event.

**Fix.** Every arrival of slots waits. A `slots-reset` names no source, so it waits until each other shard has been read to its end, or to an event with at least its ID. Of two waiting shards, the one with the lower or equal ID is therefore released, and none waits in a cycle.

**Test.** `TestFeedKeepsTheOrderOfAKeyOnEveryPathBetweenShards`.

**Cost.** The records behind a `slots-reset` wait while any other shard is unavailable.
