# Fast slot moves

## Problem

At the target's size, on separate machines, `shard resize 80` made 10 of its 64 moves in 241 s. [Runs of chunks](slot-move-pipelining.md) removed only the first limit. These remained:

- A follower wrote a whole snapshot, about 700 MB, and read it back, to send a fifth of it.
- The target's leader refused the tail of each run, so its window never grew. Runs were JSON, and arrived as bursts ahead of the payments.
- The effects came from the feed, so a move started again if that wrapped. A release was refused after 2,048 records of any slot, and [the remedy](bugs/move-starves-under-bulk-load.md) throttled all slots.
- A purge committed 8 KiB at a time, and made two passes.
- A new shard waited one election timeout for leases that cannot exist.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where do the records come from? | A scan of a follower's memory, with its own copy-on-write beside that of snapshots | The newest snapshot on disk: it may precede `Begin` by more than the feed holds. A scan without copy-on-write, repaired by the effects: those are not whole records for the trie of holds or for a changed TTL |
| Who keeps the effects? | The export, only those of its slots, up to 64 MiB | Pinning the feed: five times the memory in a growth by a quarter, and the mover decodes every record again. A replicated queue: every replica and snapshot would pay |
| What does a release read? | The last 128 KiB of those effects, which every replica keeps | The feed, as before. A replicated number of the last record of the slots: one expiry under a bulk load on other slots still defeats the release. A replicated freeze of writes: a failed mover would block them until a further step |
| How does a move end under any load? | The mover halves a limit on the writes to the moving slots, as the live migration of a virtual machine does | Holding them entirely: draining megabytes of effects would outlast `request_timeout` |
| Who paces? | The mover states a rate, and the target's leader spaces the steps | The mover alone: a run is a burst of its whole size. The [pacer of bulk writes](bulk-class.md): a new shard has no payments, and on busy machines it stays at 64 KiB/s |
| How slow may a move become? | Its size in 15 s | 256 KiB/s, as before: on busy machines the latency exceeds any limit without a move, and full-size moves ran at 0.7 MiB/s |
| Several moves in one shard? | No. One move already uses most of the target's event loop, and growing by a quarter keeps 16 targets busy | A list of moves in the slot table, which backups, archives and reassignments all read |
| The purge | Names in the log, paced like chunks, and a second pass only after a lost step | Each replica deletes by itself: hashes and counts would differ between replicas until all have finished |
| Moves during an upgrade | Refused, and a running plan waits | A second, slow path for leaders of 0.5.0 |
