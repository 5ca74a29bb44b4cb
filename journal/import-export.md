# Import and export

**Problem.** A load of balances runs for minutes beside live debits, is killed or repeated, and reads files that spreadsheets have saved. None of that may give a wrong balance.

## Writing

| Option | Verdict |
|---|---|
| `SET` or `MSET` | A resent or repeated write undoes the debits since the first |
| `SET ... ID` | Exact within the retention, but needs a new feature version and memory for every ID, and a repeat on the next day overwrites |
| Build a backup and restore it | Needs an empty cluster |
| **`SET NX`, and read everything back** | Safe to resend to any version. A resent write finds its own key, so replies cannot be the count; the comparison is |

`NX` alone would recreate a deleted key, such as a lifted freeze. So the state file stays after the import, and a repeat only compares.
It also records [what may have been submitted](bugs/import-recreates-deleted-keys.md).

## Reading CSV

A rounded card number cannot be told from its row: one real number in ten ends in 0. The check digit tells, unless the file's other long keys show that they have none.
Lost leading zeros show only as differing lengths, so the keys 1 to 1000 need `--verbatim-keys`. That false alarm costs one flag; the miss would cost every affected card.

Duplicates are found by sorting 64-bit hashes, at most 16 million at a time, with further passes for larger files. Spilling to disk would need a writable directory of the input's size.

Three samples were rewritten in 164 ways, such as other encodings, delimiters and number formats. None was misread: 102 gave the expected result, and 62 an error.
The run showed one harmful message. For `500000.0` it proposed only `--decimals 2`, which would have multiplied a file of cents by 100.

The first version (commit 8973abf) loaded `card,limit,available` from `limit`, because it knew only that name. A longer list of names would fail on the next file, so any ignored column with an amount in its first 1,000 rows now needs a choice.
Such a file has both numbers, and one command must create the key with them. `SETLIMIT` and a `DEBIT` would change an existing key, and take memory for two IDs; so `SET` has the option `LIMIT`.

A second run with 111 variants of two samples found two silent misreadings, both of keys: full-width digits, and decomposed accents. Both are now refused.

## Export

`SCAN` and `GET` would repeat keys after a failover, show half of an authorization, and see no holds. The snapshots of a backup have none of these faults, and give a count to check.
Rows carry a checksum, so that an import can skip its spreadsheet checks for exactly those rows that nothing has altered.

An import does not recreate holds. A forced `AUTHORIZE` would also charge a key that existed before, or reopen a hold that was settled since, which `NX` rules out for keys.

An early version resumed by itself. A nightly job would then have published yesterday's shards after one failure, so resuming became a flag. [Cuts](cuts.md) removed it.

## Times

The first version, in single runs on a 32-vCPU host that other tests shared, at load averages of 50 to 100. The large ones used 16 shards of 3 nodes, and the small ones 2.

| | Seconds | Peak memory, MiB |
|---|---|---|
| Import of 1,000 rows | 0.12 | |
| Export of 1,003 keys | 0.23 | |
| Import of 10 million rows, 188 MiB: about 16 s to check, 29 to write and 13 to compare | 58 | 238 |
| Export of 10 million keys | 9.9 | 44 |
| Import of 2 million keys from Valkey, at load averages of up to 315. Two runs of 10 million were stopped, unfinished, within 100 s | 57 | 77 |

The import used 166 s of CPU. A wrong guess was that collecting a small heap caused that: with collection only at 256 MiB, a million rows took
9.7, 11.4 and 17.5 s of CPU against 10.3, 8.9 and 12.9.

On four shared vCPUs, the importer spent 114 s of CPU on 10 million rows with limits: 31% to parse the file three times, and 22% to submit commands. Each of those ran on one goroutine, and a batch waited for the one before it.
Six batches now overlap, and keys that begin with a hash tag skip the patterns for spreadsheets. Together that took 2 million rows from 28 to 17 s, on three vCPUs with eight nodes (one run each).

One import of 100 million rows into 64 x 5 nodes on 32 vCPUs was stopped, unfinished, 380 s after the start of the cluster, so it misses the target of 5 minutes or nearly so. That run printed no phases.
A profile on two CPUs was flat: about 6 µs a row in the importer, and 3 µs on each replica. Each batch waits for its slowest shard, so a large cluster now overlaps up to 32 batches. That gain is unmeasured.

## Numbered writes, prefetching and fewer syncs

A million rows went into 8 x 3 nodes on tmpfs, in three alternating runs at load averages above 200 on 32 CPUs. The figures are seconds.

| Build | Servers' CPU | Importer's CPU | Wall time |
|---|---|---|---|
| 0.5.0, with `SET NX` | 17.8, 18.4, 21.4 | 17.1, 17.6, 18.0 | 9.4, 9.8, 17.8 |
| [`IMPORTKEY`](bugs/import-recreates-deleted-keys.md), with the other changes since 0.5.0 | 26.5, 26.6, 35.6 | 19.2, 17.7, 19.3 | 10.5, 12.9, 22.3 |
| And rows split on another goroutine | 27.2, 29.2, 31.8 | 19.9, 17.9, 18.3 | 9.0, 15.8, 18.5 |
| And one write of the state file for each batch instead of two, on a later tree | 29.8, 34.6, 29.4 | 21.0, 20.1, 17.7 | 10.9, 23.2, 16.6 |

The servers need about half as much CPU time again. By reading, each row also rewrites its slot's record of sequence numbers, and adds that to the feed.
The last two changes save no CPU time, and a saturated host cannot show whether they shorten the wall time, so their gain is unmeasured.
