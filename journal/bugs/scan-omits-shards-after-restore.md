# A running client counted and scanned only part of a restored cluster

A model tester of the clients restored 2 shards into 4 on the same hosts. Of 1,000 keys, a running gateway's `DBSIZE` and `CountKeys` returned 500, and `ScanKeys` yielded 750, without an error.

A client accepts the restored nodes before it has their slot map. Only shards with a slot table stated the slots that a reply covers, and restored shards have none, so the client assumed the slots of its outdated map.

From feature version 5 on, every shard states its slots after `CLIENT SLOTREPORT`. The client then fetches the new map and repeats the command, as after a move. The gateway's other commands for all shards are checked by `DBSIZE`, so the fix covers them.

Tests: `TestShardWithoutSlotTableReportsItsInitialSlots` and `TestShardWithoutSlotTableReportsNoSlotsBeforeItsFeatureVersion`.
Cost: about 40 bytes in each such reply. A gateway of 0.4.0 in front of a shard of feature version 5 begins a scan again at a cursor that names no shard, instead of replying `ERR invalid cursor`. A model checker saw that already during a rolling upgrade, which is why the report waits for the version.
