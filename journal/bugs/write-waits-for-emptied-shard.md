# A write waited 20 s for the dead leader of a shard without slots

**Found by** the [cluster simulator](../cluster-simulator.md). A shrink emptied a shard while one gateway was paused. The gateway then sent a write to that shard's leader, whose machine had just lost power, and learned the new slot map a moment later.

**Cause.** A router gives up a silent connection once a probe has found another leader. A probe reads a key of the shard, and every node redirects that once the shard has none. The write, and the later requests to its slot, waited for the retry timeout, although the new owner was serving.

**Fix.** The router of a shard without slots closes a connection that has been silent for 0.9 s. A write with a request ID continues at the new owner.

**Test.** `TestWriteLeavesTheSilentLeaderOfAShardWithoutSlots`.

**Cost.** A plain write in flight to such a leader that only pauses ends `UNCERTAIN`.
