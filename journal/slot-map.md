# One slot map

## Problem

The node, backups and the client each derived a shard's slots from the shard count. Slot moves need any assignment.

## Design

`slot.Map` holds the owner of each slot, and each shard's slots as a `slot.Set` of ranges. `Cluster.BuildSlotMap` is its one source in a cluster.

- **A `GET` checks ownership on hits too,** because a shard will hold a moved key until it deletes it. The check searches the shard's own ranges. The 32 KiB table of
  owners would be a cache miss in each of 320 processes. The cost is the CRC of the key.
- **`CLUSTER SLOTS` states a shard's number only where it differs from the range's index,** in the metadata map of Redis 7. Today's replies are thus unchanged.
  Grouping ranges by their nodes would not give the number, which the client verifies on each connection. `CLUSTER SHARDS` is several times as large.
- **The client keeps the router of each shard that has lost no slot.** The pending requests of the others fail, as all did before. Slot moves must instead pass them
  to the new owner, and refresh the map at a `MOVED` that names another shard. [They now do](clients-during-moves.md).
