# The archive

A bad batch could be undone only by restoring the last backup, which lost every later debit. The feed's records hold effects, so a backup and the feed after it give any later state.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Choice | Rejected |
|---|---|---|
| Unit of a base | One shard. A gap costs one shard's copy, and a stopped shard does not delay the others | Whole backups, which need every shard at once, and local room for all |
| Unit of the feed | One numbered object a second for all shards | One for each shard: 5.5 million requests a day at 64 shards |
| The writer's state | The header of the last segment. Objects are created only if absent, which also stops a second writer | A checkpoint file, which can disagree with the store or be lost with the host; a lock, which outlives a kill |
| Encryption | age, of the payload only, so the writer needs no private key to resume | Whole objects, for that reason |
| Proof of completeness | The send time of a linearizable read that reached the end of the feed | A time record each second, which makes idle shards write |
| Replay | One pass spools the segments by shard; the shards then replay in parallel into temporary shard files, which the ordinary restore loads | Replaying while loading, which finds damage after shards are fenced; all states in memory at once |
| A new history | Always a new base | Replaying across it, which must prove that the new state is the old one's prefix. A new epoch begins its history at once, so a restore leaves no later gap |

`check` and `restore` share one function that follows a base through the segments. A property test requires that exactly the reported times are restored, with the source's hash.

## Slot moves

The copy of a move is in no feed, so a restore takes each slot from the newest base that served it, and follows its `slots-out` into the chain with the matching `slots-in`. Segment headers list those events, so `check` needs no private key.
Slots with one base and the same moves are replayed together, and the ordinary restore merges them. Log time pauses between the two events, so no lifetime ends early.
Only taking a new base after each move was rejected: a resize would be mostly gaps. The writer still takes one, so that a gap in a former owner's chain stops mattering.

A live export repeats the shards whose snapshots overlap or leave slots out.

Reading the code for this showed that `archive feed` up to `latest` ended silently at a gap. It now fails.

Two runs of 45 s on secured clusters, one with MinIO and one with a retention of 20 s, had 52 and 53 moves beside random kills and pauses.
Neither archive had a gap. 60 exports at random times and 84 live exports matched the clients' records, and the feed had all 18,173 debits in each key's order.

## A wrong guess

Lifetimes must also elapse between an idle shard's last record and the target. The first version counted from the time at which the archiver received that record, to be independent of the leader's clock.
The property test failed in its ninth case: an expired entry came back, because lifetimes grew by the archiver's delay. The leader's stamp alone would let a clock that is an hour behind expire every request ID.
Clamping the stamp between the archiver's last read without the record and the segment with it was [wrong as well](bugs/archive-expires-live-keys.md), because log time stops without a leader.

## Measurements

All on three CPUs of a shared host.

| Test | Result |
|---|---|
| `BenchmarkReplayAnHour`: 2 shards of the target's 64, so 3.1 million keys and 2.8 million debits in 3,600 encrypted segments, from the page cache | 6.1, 7.0 and 6.7 s, of which 1.1 to 1.3 s spool the segments |
| 8 x 3 nodes with TLS, 2 million keys, 25,000 debits/s, MinIO, a base every 15 s; generator and archiver on the same CPUs | Lag 0.1 to 1.1 s, and once 1.7 s during the preload. The archiver used 0.3 cores and 79 MiB |
| The same, with MinIO killed for 9 s | No gap. Exports of the cluster, of the archive and of the restored cluster were equal |
| Its restore | 1.4 s of replay, and 14.4 s of loading, which includes an election timeout |
| Linking minio-go and age, three alternating runs | A process starts in 15.7-18.5 ms of CPU instead of 13.8-15.0. An idle node's PSS is 6.5-6.6 MiB instead of 6.1, which is 150 MiB for 320. The binary grows from 53 to 58 MB |

The target, 100 million keys and an hour at peak in five minutes on 32 cores, was not run. Scaling the first row gives about 40 s of spooling and two rounds of 5.5 s, before the download of 9 GB and the loading of the shards.

## An independent test

A separate client sent payments, holds, raises, transactions, scripts, hashes, renames and expiring keys to three machines on one host, and recorded the state of its keys after each command.
Ten runs of 25 to 100 s, most of them with faults, killed and paused the archiver, MinIO, leaders, gateways and machines, beside 416 slot moves, with and without encryption and a retention of 20 s.

| Check | Result |
|---|---|
| 214 exports, at random times and at the ends of each restorable interval | Each matched the record, and no key or hold had expired early |
| Restores to `latest` and to a random time, into 1 to 3 shards | Equal states; 116,000 repeated request IDs returned their first replies |
| A capture or void of every payment, on the source and on the restored cluster | Equal replies and balances |
| All machines and the archiver killed under load, five times | The archive lacked 0.2 to 1.0 s, and had every write before the time that it named |
| 108 archives with one object flipped, truncated, extended, deleted, exchanged or foreign | Each export was refused or unchanged, exactly as `check` predicted |
| `archive feed`, and a `leasekv feed` that was killed 14 times, across 22 moves with faults | All of about 3,000 writes with a request ID, in each key's order |
| The guide's repair across two resizes; `recover`; `restore --shard` after the loss of every copy; a second archiver; a directory that disappears | As documented |

One restore after moves failed with `a key of slot 12682 occurs twice`, before dc3e0885 made it take each slot only from its owner. The guide claimed that loaded scripts are restored, which no backup does.
Gaps appeared only with `--retire-after` of 1 or 2 s, shorter than the archiver's outages, and were reported.
