# Backup and restore

A backup must include every acknowledged write, survive a change of leader and leave read latency alone.

## Where the bytes come from

Only the last option was built.

| Option | Verdict |
|---|---|
| `SCAN` and `GET` from a client | Not consistent, and without request IDs |
| The leader streams a snapshot of its memory | The encoding runs on the loop that serves reads. A slow client keeps the copy-on-write snapshot open, and the state allows only one, so log compaction would wait for it |
| Copy a node's snapshot and log files | Ties the backup to the storage format, and re-sharding would have to replay a log |
| **The leader confirms an index; a follower takes an ordinary snapshot at or after it, and serves the file** | The leader pays one round. The export never touches an event loop, and the file stays readable whoever leads. It costs one more snapshot written on one node of each shard |

At 10 million keys on 64 × 5 nodes, under 400,000 reads/s and 25,000 writes/s, 5 s runs alternated without and with a
backup of 2.1-2.5 s. The host was running other work at a load average near 100 on 32 cores.

| | Without | With |
|---|---|---|
| Read p99 | 12.4, 5.8, 9.2 ms | 10.9, 7.8, 9.9 ms |
| Write p99 | 29, 28, 25 ms | 60, 39, 52 ms |

An earlier pair gave a read p99 of 6.9 and 9.7 ms. The noise is larger than any effect on reads, so these runs cannot
show that 2 ms holds. Writes are slower, probably because the snapshots and the backup shared the one disk with all logs.

## Completeness

Writing to a temporary directory and renaming it fails at the very end if the output is a mount point. So the backup is
written in place. A file `INCOMPLETE` is created first, exclusively, receives the manifest last, and is renamed.

## Restore through the admin API

Writing data directories offline was rejected: moved to their machines they are copies, hence recovering, and the
command would have to run on each machine with the whole backup. Instead the command sends each shard to one node of a
running cluster, as the seed of an epoch (shard-epochs.md). The price is the election timeout: 10 s of the 15-16 s.

Each shard has its own log clock, so a merge shifts expiry times onto the clock that is furthest ahead. Request IDs are
merged in order of expiry. Appending one source after another would have kept the second one's IDs for up to a whole
retention longer, because the table is a queue.

The first version polled every node ten times a second while it waited, and used 38 s of CPU for a restore of 15 s.
Polling every twentieth of the election timeout cut that to 12 s.

Fencing and loading shard by shard would be simpler. But a cluster from `leasekv local` is already serving, so
the shards not yet loaded would have answered "no such key". All shards are fenced before any is loaded.

## A write that races a restore

`leasekv local` serves as soon as it is ready, so a client can write between the restore's check for data and its fence.
The members that held the write refused the fence, and one that did not accepted it. Its term then spread, no log was of
the new epoch, and the shard stayed stopped until `recover`.

Fencing the leader first would narrow the window, but leadership can move after the check. So the restore instead runs the
recovery itself for such a shard. Every member responds and keeps its log, so nothing is lost; it costs one election timeout.

## Moved slots

The configuration can lag behind a move, so a restored shard that served its recorded slots gave some of them two owners. The seed now holds a slot table with all
slots disabled. Naming those slots only in the reassignment would lose them if the command were killed in between.

`recover` cannot add a table to a seed, which may be empty or older than the first move. So a node serves nothing without a table once its slot map shows a move.

A reassignment ends the running plan instead of cancelling it. A cancellation retires the new shards that have no recorded slots, and one of them may just have activated some.
