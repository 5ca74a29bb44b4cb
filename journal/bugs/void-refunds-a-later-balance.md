# A void could refund a balance that was set later

**Found by** a model in the state machine, after the [design](../authorization.md#where-an-amount-returns-to) had accepted it. Of 39,079 rounds of `SET` and `DEBIT` on one key, two had the same generation, and the void of the first refunded the second.

**Cause.** A generation was 32 bits of the state hash.

**Fix.** From feature version 5, a generation is a 64-bit serial number above 2^32, so it also differs from every earlier one. A shard's counter bounds the generations in all its records.
The counter is in the snapshot header, and rises to that of every source: a merged restore, the start of a slot move, and each key effect of a move or an archive. Imports and `COPY` create keys without a generation.
It starts at an offset from the state hash, so that a path which lost it would give the former probability instead of certain collisions.

A node of 0.4.0 cannot read such records. So the first step of a move requires version 5 of its target, a shard that is exporting postpones the change, and `restore` refuses a cluster with such a member.

| Rejected | Objection |
|---|---|
| Avoid the generations of earlier payments | `SET` drops the last one, and payments have no index by key |
| The log index or time | One entry can set and charge a key twice, and moves and restores mix the logs of shards |
| A 32-bit counter | It wraps within the time of a hold, and meets the random generations of 0.4.0 |

**Tests.** `TestBalancesOfOneKeyNeverShareAGeneration`, `TestGenerationsGrowOnEveryPathOfTheData`, `TestSerialGenerationDiffersFromAnEarlierOneWithItsLowBits`, `TestExtendedRecordsNeverMoveToAnOlderFeatureVersion`, `TestBackupAndItsMergedShardNeedTheVersionOfTheirNewestRecords`.

**Cost.** By the encoding: 2 bytes for each debit, 3 for each charged key, and 1 for a payment plus 1 for each of its generations. `GET` does no more work. Snapshots have version 4, which the `backup` command and the archiver of 0.4.0 refuse.
