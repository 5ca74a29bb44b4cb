# The key table against Pebble

## Problem

An LSM tree would lift the limit that memory puts on a shard, and replace our snapshots. Could it serve reads on the event loop?

## Measurement

Commit ebb3c98 holds the program (`benchmarks/pebble`). One goroutine runs 16 reads to one debit with a request ID, on one shard's
1.56 million keys with skewed access, and checks every balance. Pebble 2.1.7 has no write-ahead log, Bloom filters, and a cache that
holds all data. It was not wired into a node. Three alternating runs on an idle machine; times in microseconds.

| | Read p50 | Read p99 | Slowest read | Debit p50 | Debit p99 | Peak resident MiB, with the program's samples |
|---|---|---|---|---|---|---|
| Table | 0.19-0.36 | 0.74-1.05 | 200-596 | 1.1-1.4 | 2.9-5.0 | 125-129 |
| Pebble | 1.9-3.5 | 12-16 | 8,524-12,424 | 7.1-11.8 | 26-42 | 143-160 |

## Choice

The table. At peak Pebble's median would add only about a core. At ten times peak it would add 7 to 14, which the machine does not
have, and a read that stalls for 10 ms holds up every request behind it. Its compactions would also share the disk with 320 logs.
