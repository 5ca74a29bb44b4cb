# Backups and exports as cuts

**Problem.** Each shard was copied at its own time. Writers that pay from twelve keys in turn leave amounts that decrease along those keys by at most 1, and a live export showed states such as `[5 5 17 5 4 4 17 5 4 4 4 4]`. With payments across slots, that would create or lose money.

## Options

| Option | Result |
|---|---|
| Each shard starts a snapshot at an agreed future timestamp | Rejected by reading. All shards write at once, a snapshot in progress conflicts with it, and one failed download repeats every shard |
| Read the feeds after the copies | Rejected. The default feed covers 13 minutes at peak, and seconds under a bulk load |
| **Read the feeds during the copies, then replay each copy up to the highest** | Chosen |
| Store the records beside the copies, and replay them in the restore | Rejected. It saves the backup's memory, but the manifest's counts would be wrong, and `verify` would not cover the result |
| Load each copy for the replay | Kept for a backup, whose request IDs and counts need the state. It loads only as many shards at a time as fit in half of the available memory |
| **For an export, load only the keys that the records touch** | Chosen second. I had expected two passes over each file, because a hold's row needs the final state of its keys. But keys precede holds in a snapshot, so one pass can divert both |

The feeds are read through the admin ports, so a backup needs no further address or role. The cut needs no round of its own: each copy already has the acknowledged writes of its slots, so the highest timestamp of the copies covers them all.

**The list of shards is not trusted.** A shard can be added, or retired with unread records, during a backup. Instead of confirming the list, the replay proves that it is complete: each slot is followed from its copy through every `slots-out` and `slots-in` up to the cut, and its last owner must have resolved the cut. Otherwise all shards are copied again.

`export --resume` was removed. It kept the rows of shards from an earlier run, which no cut contains.

`TestEveryLiveExportIsACut` took 100 exports under that load while slots moved. On 0.5.0 none was a cut, and now all are (57 moves).
Three planted defects are each caught by `TestEveryDefectIsDetectedInCuts`: no replay, a replay beyond the cut, and no records from a slot's later owner.

## Speed

`benchmarks/growth.py copy --shards 4` under load, on 32 cores. The target for the export is 15 s.

| Build | Export, seconds | Backup, seconds |
|---|---|---|
| 0.5.0, from an earlier measurement | 134 | |
| Rows formatted and verified in parallel, each copy loaded for the replay | 29.0, 27.1 (4,869 MiB) | 20.2, 19.3 |

Those two runs had 31.2 million keys, but only 23.2 million of the 26.8 million writes that fill the request IDs succeeded.
The benchmark did not print the cause, which was most probably the generator's own limit of 8.4 million unsent writes. The fill offers 536,000 a second for 50 s, so a cluster that applies 296,000 leaves exactly that many unsent.
The same rate on one shard that applied 48,000 a second failed 2.2 of 11.8 million writes, all as `backlog full`, and on a host that applied 440,000 none failed. The benchmarks now print the causes, and stop after a failed fill.
Loading only the changed keys, and syncing the file while further rows are formatted, came later. Rows are now also formatted without allocations, which lowered the CPU time for one shard from 67 to 46 s on a busy host.

| One run of four shards, directly after their fill | Seconds | Of which |
|---|---|---|
| Export | 31.5 | About 22 until the first shard was copied, and 9 for the rows |
| Backup | 36.1 | About 25 until the first shard was copied |
| Restore into five replicas on one disk | 44.8 | 10 for the election timeout. Writing 17 GB at 1.2 GB/s takes 14 more |
| Import of 7.8 million rows | 56.7 | About 6 to check, 32 to write and 19 to compare |

So the copies were the export's cost. By reading, a source first completed the snapshot that it was writing, waited behind the overdue snapshots of its host, and then wrote one chunk for each job. It now abandons the older snapshot, comes first among snapshots, and writes 8 MiB a job. An export also omits the files of request IDs.
One shard then took 6.7 s: 3 for the snapshot, 3 for the copy and 1 for the rows. Four shards were not timed again.

The import is far from its limit of about a second. It reads the file three times on one thread, and sends one write and two reads for each key. Coming near that limit would need shard files that are built offline and restored, which cannot add keys to a serving cluster.

## The archive

The archiver dated each record by the leader's clock, clamped into the interval between two of its own reads. Those intervals differ between shards, so a time was no cut whenever the clocks differed. Records now keep their timestamps, and a segment is complete up to the shard's resolved timestamp.

Using timestamps unconditionally was rejected. A shard whose clocks were once a year ahead keeps counting from there, so its bases would be dated a year ahead, none would become due, and no time near the present could be restored. Beyond 5 s of difference, the archiver's clock therefore dates the records as before.

`latest` is no cut. The last cut would drop every shard's records since the earliest gap or outage of any one.

The archiver does not use `changereader.Reader`. Its order makes a target wait for the source's feed, and the archiver must store each shard's records at once, whichever other shard is down. A restore derives the order from the segments' headers, because `archive check` must work without the private key. Both follow slots through stored records with `changereader.MoveIndex`, which holds the rule that a `slots-in` continues a `slots-out`.

## Why shards still start without a slot table

[They now have one](slot-tables-everywhere.md). These were the obstacles.

Giving every shard a table at `init` was meant to remove the branches for shards without one. It would remove none: shards at feature version 5, stored logs and backups, and clusters without a configuration group all need them, because a new epoch disables a table and only a group can reassign slots.
It would also change a cluster that has never moved a slot for the worse. `recover` and `restore --shard` would need the group and a leader in every shard, a restore would drop the feed, and a feed from the oldest record would wait for all shards.
A table that a new epoch keeps until the first move is the same mode under another name. The group must become mandatory first, and a reassignment must work without the shards that it does not concern.
