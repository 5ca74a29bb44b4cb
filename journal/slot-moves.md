# Slot moves

A cluster must grow without stopping, so slots must change shards with their keys, holds and request IDs. [Slot moves](../docs/internals/slot-moves.md) describes the protocol. This file records the choices in the state machine and the mover.

## One set of tables, not partitions

The first design gave each import a `kv.State` and a clock of its own, for ever. No expiry time would be converted, a cancellation would free one object, and a returning slot could not meet its old request IDs.

It was not built, because too much relies on one state for each replica. Gateways map one key table for each leader. Scripts predict one state, the feed and the change log have one clock, and so do snapshots, expirers and the pending keys.
Every `GET` would have looked up its partition first, and a shard that has received many moves would keep as many indexes. The source needs to delete single slots from a partition in either design, so removing request IDs was necessary anyway.

Imports therefore go into the target's own tables, and a bitmap hides them. That leaves three problems.

**Clocks.** One offset, fixed at the start, is unsafe: if the source's log time stalls for an election, a key that is written afterwards expires early by that stall. An offset for each record, from that record's time, is safe, but makes every key late by the duration of the copy once it may never decrease.
The offset is instead computed for each step from the source's present time. It never decreases, for two reasons: the payment of a voided debit must outlast its request, and a key must stay stored until an effect that only extends its TTL arrives.

The target's copies then expire late, so a key that is already invisible at the source could reappear. `Release` therefore reports every expired key of its slots. It sorts them, because replicas store them in different orders. Waiting for a moment without unreported expiries would never end under steady expiries.
Only leaders raise the bounds that find due keys, so a follower would read every record at the release. Each replica makes one background pass after `Begin`.

**Reused request IDs.** An ID can expire at the source and be used again while the target still has its first use, perhaps in another table. Each effect on an ID removes the earlier use.

**Removal from the request queues.** They are append-only, and a snapshot pins them without copying. A removed request keeps its bytes, and gets a bit in a set for its block, which a snapshot copies on write.
A cohort without requests exists only on replicas that have not loaded a snapshot since, so it must not count for the last expiry time, on which results depend.

## Other choices

- **One move at a time, and one highest ID, for each shard** instead of for each slot. That is stricter, so a lower ID may be refused needlessly and planned again. The table is then a few runs of slots instead of 278 KB. Growing from 64 to 80 shards still runs 16 moves at once.
- **Effects, not feed records, are transferred.** One transaction can leave a record larger than any log command, and most records concern other slots.
- **The purge names each record in the log.** The order of cells differs between replicas, so "remove the next thousand" is not deterministic. Only a whole pass that finds nothing ends it, which needs no memory of lost steps, and costs a second pass.
- **The served slots are in the shared table's header,** under its sequence lock. The offer that a gateway gets arrives on a socket, so it could follow the release that it should precede.
- **A pending release blocks all keys of the shard,** not only its slots. It is pending for one apply, and the published filter has only 1,024 bits.
- **Only the mover that opened an import can finish its chunks,** because snapshots of different replicas order their records differently. A mover that crashes there costs the copy.

## What the tests found

The simulator found no violation of the protocol, which an exhaustive model had already checked. It missed a real bug, which a property test of the state machine found at once: the decoder reuses one record for a group of requests, and the import added the offset to it again for each. The simulator's request IDs last a day, and its offsets are below an hour.

Each of 23 weakened rules is a planted defect. Three only leave slots without an owner; the others give a wrong answer or lose data. With single delayed or repeated steps, 500 seeds did not detect "a shard accepts an ID below its highest": it needs `Open`, the chunks and `Activate` again, in order.
Replaying a whole run of steps detected it, and the rule about epochs, within five seeds. A read that ignores a pending release took 121 seeds while the check ran only at the commit, so every lease now records the index that it covers.
At first that was the leader's commit index, and one seed failed wrongly: a leader may still read while it has told nobody of the commit. It is now the commit that a follower has acknowledged.

## Cost

The host was busy, and alternating runs of one build differed by a factor of two. The builds before and after therefore ran at the same time on one CPU, with equal iteration counts. The table gives the ratios of their CPU times, including each benchmark's setup, without a slot table.

| Benchmark | After / before |
|---|---|
| `server`, `Get/depth=16/queued=false` | 0.97-1.02 in 5 runs |
| `server`, `Get/depth=16/queued=true` | 0.99-1.00 in 5 runs |
| `kv`, `ViewReadValue` | 0.94-1.00 in 5 runs |
| `kv`, `FeedDebit/feed=true` | 1.00-1.01 in 3 runs |

With a table, each write and each shared read also computes the slot of its key. That was not measured.
In `kv`'s `BenchmarkMove`, on the same host, a fifth of a million keys with one request ID each took 3.9-4.0 µs for each moved key to snapshot, filter and import, and 4.4-4.5 µs to purge.
