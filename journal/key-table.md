# The key table

## Problem

A shard holds 1.56 million keys, and 320 replicas share one machine. The targets were at most 64 resident bytes
a key, no allocation in a read, no pause near the 2 ms read budget, and a restore of all replicas in about 10 s.

## Choice

- **Index:** extendible hashing over 16 KiB segments of 8-byte entries (29 bits of hash, a parity bit, 34 of reference). A full
  segment splits alone and needs no key for it, so growth has no background phase. A segment is sorted by hash,
  which makes a miss as short as a hit, and a `SCAN` cursor simply a hash value.
- **Records:** one array without gaps for each size class. A deletion moves the last record into the gap, so
  nothing fragments and the tail goes back to the kernel. An array grows by `mremap`. Up to 64 KiB it stays on
  the Go heap: a state with two keys and a request ID costs 1.1 KB and no system call.
- **Hash:** SipHash-2-4 with a secret seed. `hash/maphash` takes no seed from the caller, so the simulator could
  not replay it.
- **Cursor:** it also holds a 33-bit fingerprint of the seed. After a failover the new leader starts the scan
  again, which repeats keys, as Redis permits, and misses none. A shared seed would avoid the repeats, but would
  put the secret into the log and every backup.
- **Snapshot:** it walks the arrays in memory order. A record that is about to change is copied first and marked
  in a bitmap that belongs to the snapshot, so an abandoned snapshot leaves nothing to clean up.
- **Expiry:** a B-tree holds the count, size and hash sum of the keys of each expiry millisecond. `DBSIZE` and
  the state hash are therefore exact on every replica as soon as log time passes, however many keys expire. A local
  sweep frees the records once they amount to 1/32 of the live bytes.

A Go map, a table that doubles at once, and slabs with free lists were rejected without being built: for the
garbage collector's scan, the pause, and fragmentation when value sizes shift.

## Measurements

`go test ./internal/shard/kv -run '^$' -bench .` on a 32-vCPU AMD EPYC virtual machine. Other jobs shared the machine,
so the times are indicative. Keys have 16 bytes and are drawn uniformly, which is the worst case for the caches.

| Resident bytes a key | At 1.56 million | From 0.7 to 3 million |
|---|---|---|
| 7-digit value (up to 14 digits use the same cell) | 42.6 | 42.0-50.2 |
| 19-digit value | 51.0 | 50.2-58.0 |

| Step | Median | p99 | Maximum |
|---|---|---|---|
| `SET` while growing to 1.56 million keys | 0.55 us | 2.7 us | 0.50 ms |
| Snapshot step (64 KiB; 33 ms in all) | 38 us | 84 us | 0.48 ms |
| `Maintain` after all keys expire at once | 17 us | 69 us | 0.34 ms |

320 processes on 24 cores restored 1.56 million keys each from one cached file in 6.0, 6.1 and 7.4 s. While other
jobs were compiling it took 8.7 and 13.3 s.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Huge pages for arrays from 8 MiB | `Get` 450-640 ns against 610-820 ns, but 190-250 against 200-260 ns with prefetch. One `SET` took **9 ms**, against at most 0.5 ms (one run each) | No |
| Prefetch of 16 keys, loads mixed with the address arithmetic | 600 to 290 ns a key | No |
| Prefetch that collects the addresses, then loads them in a bare loop | 200-260 ns a key; no gain for a single key | Yes |
| The same prefetch in a restore | 0.62 s to 0.34-0.66 s for one process; noisy | Yes |
| `MADV_POPULATE_WRITE` in steps of 64 KiB (commit 0549535) | 320 restores in 6.2, 6.2 and 6.3 s, alternated with the runs above: no gain | No |

Two guesses were wrong. Huge pages looked like a free gain, until the maximum was measured; the likely cause is
the first touch of 2 MiB, and touching the next page from another thread was not tried. Page faults looked like a
third of a restore, but batching them saved nothing, and that third shrank once the same memory was used again.

## Building the index of a snapshot

Inserting the records of a snapshot one by one missed the cache for each, and split every segment once for each doubling. A restore now
collects the entries in an array (8 bytes each, freed afterwards), distributes them over the final number of segments, and sorts one
segment at a time within the cache. That replaced the prefetch of the table above. `BenchmarkRestore` went from 436 and 459 ms to 312 and
270 ms, alternated on a busy machine; [the restart of 320 nodes](slow-load-after-full-restart.md) gained 0.2 s of 2.5.
Duplicates are now found at the trailer, so a load and a transfer verify that they reached it.

## Limits

The index never shrinks: its memory is reused, not returned. Values above 64 bytes waste up to a fifth of their
cell. A record that is written during a snapshot is held twice until the snapshot's next steps take it. Each
distinct expiry millisecond costs an estimated 64 bytes of Go heap. The 34-bit references bound a shard, so writes
are refused from 8 GiB.
