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
| A new history | Always a new base | Replaying across it, which must prove that the new state is the old one's prefix. The cost is a short gap at each shard's first write after a restore |

`check` and `restore` share one function that follows a base through the segments. A property test requires that exactly the reported times are restored, with the source's hash.

## A wrong guess

Lifetimes must also elapse between an idle shard's last record and the target. The first version counted from the time at which the archiver received that record, to be independent of the leader's clock.
The property test failed in its ninth case: an expired entry came back, because lifetimes grew by the archiver's delay. The leader's stamp alone would let a clock that is an hour behind expire every request ID.
The stamp is now clamped between the archiver's last read without the record and the segment with it.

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
