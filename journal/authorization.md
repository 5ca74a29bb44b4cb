# Authorizations and holds

## Problem

An issuer's service on 84f4b83 could not reverse a debit that had timed out (`DEBIT 60` on 100, then `CREDIT 60`, left 160), check two limits
together, or let a hold expire. The rejected options below were rejected on paper.

A first version (commit 8973abf) was not released. The sections up to "On the whole cluster" describe it, and the last two what has changed since.

## Where an amount returns to

| Option | Objection |
|---|---|
| To whichever key has the name | Hold 60 of 100, `SET 100`, expiry: 160 again. A limit with a TTL would also inherit the returns of its predecessor |
| Refuse `SET` and `DEL` under a hold | Needs a count for each key, and covers neither expiry nor the `VOID` of a debit |
| A table of the recently replaced keys | Every `SET` pays, for as long as the longest hold |
| **A 32-bit generation in the key, created by its first charge and dropped by `SET`** | 5 bytes for each charged key and each debit, and a new snapshot version even where only `DEBIT` is used |

The generation comes from the state hash, so no counter has to survive a restore into another shard count. Two generations of a key are equal
with a probability of 2^-32, and then behave as in the first row. The new version makes the `backup` command of 84f4b83 fail after the upgrade.
Tracking debits only after a shard's first new command would avoid that, but that first `VOID` could then give the wrong balance.

## Expiry of a hold

| Option | Objection |
|---|---|
| A read adds the holds that are due | Reads stop being one lookup |
| Advancing log time returns all due holds | Unbounded work, and a pending entry changes keys that nobody can list |
| Each entry returns the first few | Needs an order that is equal on all replicas: at least 8 more bytes a hold |
| **The leader proposes one command for each due hold, with its keys** | About 70 bytes of log a hold |

The order is then the leader's private matter, and a lower bound of the deadlines in each block of 32 cells suffices to find due holds. Batching, admission and the
check for pending keys needed no change. A pass runs from the last cell down, so its own removals move nothing that it has yet to visit.

A million holds on three keys, due within one second in one shard of three nodes, beside 5,000 reads/s of those keys. One run each; the last
three ran side by side, with other benchmarks. Without releases the read p99 was 0.28 ms.

| Releases in flight | All returned after | Read p99 | Maximum |
|---|---|---|---|
| 64 KiB | 13.6 s | 2.9 ms | 6 ms |
| 16 KiB | 21.1 s | 1.5 ms | 11 ms |
| 16 KiB, and each step of 64 closes its batch | 12.2 s | 1.5 ms | 14 ms |
| **8 KiB, likewise** | 14.6 s | 0.96 ms | 16 ms |

A shard thus releases about 128 holds in each commit latency.

`CAPTURE` and `VOID` name one key and write several, so the pending check looks the others up. If the authorization is itself pending, every read
waits. The first version missed the `VOID` of a raise, which writes the keys of another ID; one of 60 seeds of `TestMoneyIsConservedAtEveryCommand` found it.

## Storage

The queues of request IDs are immutable and ordered by expiry, so they suit neither a status that changes nor arbitrary deadlines. Open holds and
closed transactions are two more instances of the key table, which gave them snapshots, the state hash and sweeping. A plain debit stays in its queue.

A hold on three keys with 29 distinct bytes of names has a record of 92 bytes in a cell of 96: digest 16, deadline 8, names 35, generations 12, the balances
of the first reply 9, the rest 12. With the index that is a measured 107, which misses the aim of 96; names of up to 17 bytes would take 91. Interning
the names would cost more than it saves where most cards have one hold.

`BenchmarkPayments`, three runs: a debit takes 1.2-1.3 us, a hold on one key 1.5-2.0, one on three keys 2.8-2.9, its capture 2.1-2.3 and its void 3.3-3.6.

## On the whole cluster

64 shards x 5 nodes with 10 million keys, on 32 otherwise idle vCPUs, at "Let a second SIGTERM continue a clean stop". No answer was wrong, no request
failed, and no load caused an election. Milliseconds, as median (worst) of three runs of `benchmarks/run.sh authorize --rounds 1 "--flags=--duration 30s"`:

| Load | Read p99 | Write p99 | Steal, vCPUs |
|---|---|---|---|
| `DEBIT` at peak on a048044, run alternately | 0.98 (2.11) | 26 (29) | 0.4 (2.3) |
| `DEBIT` at peak | 0.78 (1.00) | 6.34 (7.62) | 0.1 (0.3) |
| `AUTHORIZE` on three limits or its `CAPTURE`, at peak | 0.92 (0.96) | 7.94 (8.32) | 0.1 (0.1) |
| 50,000 holds/s and 6,250 reads/s on one account with 10,000 cards | 2.46 (2.56) | 10 (11) | 0.0 (0.0) |
| A million holds expire beside 400,000 reads/s: the worst second | 20 (21) | | 0.0 (0.1) |

The write p99 of authorizations exceeded that of debits by 31%, 13% and 9%, and by 25% between the medians. The aim of 20% is therefore not established.

**A mass expiry disturbed reads.** The releases took 3.4 (3.4) s, and the read p99 of all 11 measured seconds was 7.62 (7.81).
Skew is not the only cause: with `--zipf 0 --hot-keys 0`, the worst second had 11 and 14 in two runs. The limit on releases in flight was chosen on one shard,
and 64 shards together release 300,000 holds/s, twelve times the peak write rate.
The cluster now begins at 50,000 a second, divided equally among the shards, and doubles that every 20 s. In three alternating runs, the worst second fell from 26, 19 and 19 ms to 2.85, 0.75 and 0.92.
The expiry takes 46 s instead of 3.4, presumably because the busiest shard has several times its share of the holds.

One run of `benchmarks/run.sh holds "--flags=--warm-up 0s --duration 30s"` opened 99.98 million holds on three keys each, with expiry times spread over a week:

| Quantity | Result |
|---|---|
| Table memory of a hold | 107.5 bytes |
| All five replicas | 62 GiB of memory, up to 85 during the restart; up to 53 GiB of disk |
| Authorizations at peak beside these holds | Read p99 0.84, write p99 8.70, steal 0.0 |
| All nodes are killed, and serve again | 39.3 s |
| Opening them at 400,000/s, which overloads the machine | Read p99 844, write p99 9,568, 125,652 refusals that were retried, steal 0.3 |

## The second interface

The first version lost no money in its fault tests, but an issuer's service could not trust its replies:

| After `SET c 10000` | What happened | Now |
|---|---|---|
| Hold 4000, `SET c 6000`, `VOID` | `voided 4000`, and nothing returned | The `SET` is refused. Where a balance does end, replies list the effect on each key |
| Two captures of 3000 on one hold | Both `captured 3000`; charged once | Each capture and void has its own ID |
| Then a late reversal | Refunded the settled 3000 | A void releases only what is held |
| `INIT` lowered from 5000 to 1000 | 3000 still approved | The key stores its limit |
| `DEBIT c 10 FORCE`, without an ID | `FORCE` became the ID | No option on `DEBIT`, and no option's name as an ID |
| Reconciliation | Holds could not be listed | `BALANCE`, `HOLDS` and the export |

**Every error is remembered.** If `NOHOLD unknown` were not, a caller could force the charge under another ID, and a delayed copy of the capture could then find the hold and charge again.
**A capture after the final one is forced,** because clearing records arrive in any order.
**A debit from before feature version 4 cannot be voided.** It has no generation, so a refund could reach a balance that was set since. The first version refunded it.

The first version had separate operations for debits that store a generation, which the server chose while it parsed the request, possibly before its shard had a leader. Now the state machine decides by the feature version at the entry.

`CAPTURE`, `VOID` and expiry now mark their **whole hash slot** as pending, instead of looking up the hold's keys. That lookup had needed two special cases, and one had been missed.
By estimate, 12,500 captures a second, each pending for a millisecond, delay 0.08% of evenly spread reads. That was not measured.

## The second layout

The value of a key is still its available amount, so `GET` is one lookup. The limit, generation and held amount are optional attributes before the key; `spent` is derived. A debited key grows by 6 bytes plus its limit as a varint, so by at most 16.

`HOLDS` needs the holds of one key, from one up to millions, with a cursor that survives a failover:

| Option | Objection |
|---|---|
| A second hash index, by owner | One segment holds at most 1,728 equal hashes |
| A linked list for each owner | The cursor's hold may be captured, and cells move |
| A B-tree by owner and ID | About 17 bytes a hold, and new code for checksums and snapshots |
| **A trie for each owner, whose nodes are records of a key table** | Five lookups for an owner with 3 million holds |

Most cards have one leaf with one hold. The ID replaces the digest, which is recomputed; its prefix is the cursor, so that is equal on all replicas.

Bytes for one of 3 million holds on three keys, with index and checksum, from `BenchmarkPayments`:

| Encoding | ID of 16 bytes | UUID |
|---|---|---|
| First attempt | 123 | 139 |
| Without three bytes that a leaf's only hold does not need, which fits this record in the next smaller cell; and with UUIDs packed | 107 | 107 |

The held amounts move keys of that benchmark to larger cells, which adds 16 bytes to either row. Those moves took a quarter of the time of a hold and its capture.
Leaving a key in its larger cell would save that time and keep the memory; it was not tried. Longer key names give larger holds, in steps of 16 bytes.
