# Transactions

**Problem.** `MULTI` was refused, and the refusal itself [shifted the replies of go-redis](bugs/refused-multi-shifts-replies.md). Transactions had to work through a gateway, which shares its node connections, and a plain key was not to grow.

## How WATCH finds a change

Every replica must reach the same decision at the entry that holds `EXEC`. Only the last option was built; the others were rejected by counterexample.

| Option | Why not |
|---|---|
| A revision in each key | Every key grows, and a deleted key needs a tombstone |
| Compare values | Misses `SET` of the same value, and a key that was created and deleted |
| A revision for each slot or hash bucket | `WATCH {u}a`, `SET {u}b`, `EXEC` fails on every retry |
| A table on the leader, checked at the proposal | It cannot know whether a write in flight will change the key. Counting all of them starves the release of a lock while others retry `SET NX` |
| `WATCH` as a log entry | A second commit for each attempt, and state that a lost client leaves behind |
| **A replicated ring buffer of changed keys** | Chosen |

The ring holds a 32-bit hash for each of the last 65,536 changes: 256 KiB in memory and in a snapshot. A revision is a position in it, plus the key's checksum, which shows an expiry.
A check scans from that position. An overwritten position, or a collision (one in 2^32 for each change), fails the watch; nothing makes it pass.
In three runs of `BenchmarkChangeLog` on a busy host, recording a change took 7 to 9 ns. A scan of 10 changes took under 90 ns, and one of the whole ring 80 to 116 µs.

The ring starts again with each term, and after a gap in the indexes. Keeping it across terms would spare a retry after a failover, but a restored or recovered shard reuses positions, so revisions would need a record of which history they belong to.

## How EXEC runs

The command server keeps the queue and the revisions. `WATCH` reads them with `REVISION key ...`, and `EXEC` becomes `EXECBATCH commands [key revision ...]`, which a gateway forwards unchanged.
Only the writes enter the log. The leader evaluates the reads between them as it applies the entry, with the functions of the command table, so no command has code for transactions.
The command server answers `PING` and the like once it knows that the transaction has executed.

Redis answers a queued command with `MOVED`. Here only `EXEC` gets it, so that no library can resend one command by itself. The cost is that rueidis resends only `EXEC`, which fails.

ioredis, node-redis and rueidis can [route a separate `MULTI` elsewhere](bugs/cluster-client-bypasses-transaction.md), so a node looks ahead for their `EXEC`. A first version refused as soon as the input ended between two commands.
That refused a transaction of 200 KB from node-redis, which pauses there. The node now waits 250 ms.
The rule first covered only those three, so go-redis and unknown libraries got `OK`. It now covers every named library but redis-py. go-redis 9.21 reads no further reply after that error, so its connection is closed too.

## Tests

2,000 seeded pipelines on three connections get the same bytes as from Valkey, on a node and through a gateway. Known differences: a watched key of another slot gives `CROSSSLOT`, `EXEC` with arguments does not end the transaction,
and a failed `WATCH` aborts the next transaction. At first it did so only if more input had arrived, but a pipeline whose end is delayed looks like an awaited error, and then ran unconditionally.

The simulator's model decides each watch exactly, so a needless nil is a violation too. Its five planted defects were found at seeds 1, 1, 1, 27 and 322.
Two of 6,000 seeds failed at first: a fault had written an unread key outside the log on the leader, which shifted the positions in its revisions, and the other replicas failed those watches.
The model now ignores the revisions of that node, as it ignores that key. The ring is not in the state hash; a difference shows there once it changes a decision.
