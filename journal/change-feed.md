# The change feed

An issuer must pass every payment to its ledger, and a hold expired without anyone being told. Archives and slot moves need the same records.

## Choices

Only the chosen designs were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Content | Effects, captured in the mutators, with the command's summary. A command without an effect has no record, which covers repeats without a special case | Commands: each consumer would need the state and every release's semantics |
| Encoding | Each record stands alone, with times relative to its own. A changed balance carries its difference, in 1 to 3 bytes, so a consumer needs no state and a checker can verify the chain | Differences between records: about 15 bytes less, but no record could be filtered or shifted alone |
| Storage | A ring buffer in the replicated state, allocated in blocks of 256 KiB outside the Go heap | Local files, which lack what a received snapshot has skipped |
| User and wall time | Annotations in the entry: one stamp, and the user when it changes | A field of each command: more bytes, and it would enter the fingerprint of a request ID |
| Activation | The first stamp | The feature version: existing logs of that version would replay differently from each replica's snapshot |
| Key expiry | The leader proposes the keys. Its pace is 8 times that of holds, plus twice the bytes that clients write | Local sweeps, whose order differs between replicas; a fixed pace, which short TTLs outrun |
| Idle shards | Nothing. A linearizable read that reaches the end proves completeness up to its start, on the reader's clock | A time record each second: 320 syncs a second on an idle cluster |
| Cursors | A history number that is drawn for each shard and epoch, and a record number | Shard and epoch, which are equal in a restored copy of the cluster |
| `XREAD` | Rounds of an ordinary read, in the command server. A node repeats it when the feed has grown, at most every 20 ms; a gateway polls every 20 to 80 ms | Forwarding `BLOCK`: a connection to a node for each consumer and shard, and failover logic of its own |
| The user behind a gateway | `ASUSER`, without a reply, when the user changes | A wrapper around each write, which would take a request at the size limit beyond it |

A snapshot is due when the log is as large as the previous snapshot, so the ring makes snapshots larger and rarer. It raises disk use: 48 MiB of data took 317 MiB under a bulk overwrite, which is 4.0 times data and feed. `used_memory` therefore includes the feed.

## Cost

Other loads shared the host and its disk, so these figures only bound the cost.

`BenchmarkFeedDebit`, three alternating runs: 2.67, 2.45 and 2.36 µs for a debit without the feed, and 2.88, 3.28 and 3.35 µs with it. The record of a debit with a UUID and a 16-byte key has 114 bytes, and allocates nothing.

4 shards x 5 nodes on two CPUs, at their share of peak load (25,000 reads/s and 1,563 debits/s), for 10 s after a load that fills the ring. Three alternating runs:

| Feed | Steal, % | Server cores | Read p99, ms | Generator lag p99, ms | Debit p99, ms | Feed lag p99, ms |
|---|---|---|---|---|---|---|
| Off | 15, 30, 35 | 1.31, 1.17, 1.11 | 3.8, 8.8, 8.3 | 2.0, 4.7, 4.2 | 25, 40, 36 | |
| On | 24, 9, 6 | 1.12, 1.23, 1.29 | 4.7, 2.9, 2.3 | 2.4, 1.7, 1.3 | 28, 92, 26 | |
| With a consumer | 19, 18, 4 | 1.27, 1.08, 1.42 | 4.4, 4.2, 2.1 | 2.5, 2.4, 1.2 | 23, 1,920, 17 | 29, 1,610, 26 |

CPU time and read p99 follow the steal time, so the runs cannot resolve a difference of 10%. The second runs with the feed share one cluster, whose writes stalled while its reads did not. The cause was not found: the shared disk and that cluster's snapshots are both possible.
Six later runs of 15 s with a consumer, on the code of 0.5.0, did not reproduce it: no debit took over 49 ms, and the mean sync took 1.3 to 2.0 ms. Three had full rings and no snapshot, and three half-full rings and six snapshots.

## Wrong guesses

- The history checker required each final read to equal the ledger after the last record. A `drain` run failed that for the newest group of keys, whose first writes can be in flight when the workers stop. A final read may now precede records that were delivered after it began.
- At first every write recorded the whole value, so an `EXPIRE` of 15 bytes added 1 MiB to the ring. A pipeline of them ran at 22 a second, mostly in page faults. Such a record now omits the value.
- The simulator's checker indexed request IDs without their key, and read hashes as strings. Both gave false violations.

## Gaps at the beginning

- A new shard has feature version 0 until its first leader has heard every member, and writes of that time had no record. The leader now holds writes for that, during the first half `request_timeout` of log time, and `init` returns only after the version has risen.
  Holding without a bound was rejected: one dead member would stop the writes of a shard that 0.1.0 has written.
- `leasekv feed` kept the cursor `0` in its checkpoint for the first second. After a crash then, it continued at whatever was oldest. It now saves a real position before it prints a shard's first record.

## Slot moves

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Reaching a shard without slots | The key's number selects the shard, and other nodes answer `ASK`. Gateways and the Go client follow that on a separate connection | Forwarding in the node, where a stopped shard would block a gateway's shared connection; routers for such shards, which need a key to probe with |
| Each key's order | At `slots-in`, wait until every other feed has delivered the `slots-out`, a later move, or its end | Open moves in the checkpoint, which a consumer that starts at the end cannot know |
| Retirement | The document keeps the last record's ID, and the stream remains as a trimmed one | Dropping it from `FEEDS`: a consumer that was down would miss its last records without an error |
