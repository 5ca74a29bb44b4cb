# Sealing request IDs into files

## Problem

Seven days of payments are 47 million request IDs in each of 64 shards. As debits they took 2.3 GB of each node's memory, and as
authorizations with captures 5 GB (calculated). Every snapshot rewrote them, and every start loaded them. The aim was 250 MB, and under
5 us more for a new ID. Three things make that harder than a cache:

- A finished payment still changes: a late capture, a void of a debit.
- All replicas compare a hash of their state after each entry, in constant time, and records expire by log time.
- A lookup that wrongly finds nothing charges a card twice.

## Who decides the seal

| Option | Consequence |
|---|---|
| Each replica moves records to disk by itself, and the logical state stays the same | No feature version, and an unchanged backup format. But the hash must then follow each record. Every file needs totals for each expiry time, a change must subtract the sealed version, and a purge must read and subtract each record of the slots, on every replica that has sealed it. Records leave the memory one by one, and the indexes never shrink |
| **A log entry seals both tables** | Chosen. The seal swaps two pointers. A set's part of the hash is fixed, a newer record hides an older one without any subtraction, a purge changes a mask, and the tables are freed whole |

The first looked simpler until the purge was written out. What stays local is when a set gets its file, so no replica waits for another's disk.
The price of the second is that `request_id_count` is an upper bound, and that a set lives as long as its last record. The IDs of a raised
hold last until its deadline, often weeks, and would have kept every file that long. They, and pinned IDs, are in a fourth table that is never sealed.

The trigger is the amount alone. A trigger by time would only add small files on an idle shard, whose tables already fit.

## File and filter

| Option | Result |
|---|---|
| Pebble or another LSM tree | Not built. It has its own threads, files and compaction, so the simulator could not run it, and its files differ between replicas |
| Its sorted-table format alone | Not built. A new ID must cost no I/O, so the filter has to stay in memory, where a Bloom filter needs over 21 bits for the rate that 18 give here |
| Sorted 16-bit fingerprints in buckets | An earlier prototype: 3.1 us and 0.34% needless reads with 28 files |
| **A binary fuse filter from `xorfilter`, and pages of 4 KiB** | Chosen: 18 bits, and 0.09% needless reads with 32 files |

The library builds the filter. The probe is ours, because it is part of the file format, and because one bit of each cell became a parity bit.
Without that, the simulator's flipped bit repeats a payment.

A new debit, in ns, with 47 million sealed IDs and 1.6 million keys (`BenchmarkNewIDBesideAWeek`, one run each, five processes at once on a quiet AMD EPYC):

| Sets | One in an entry | 16 in an entry | Without huge pages for most of the filter |
|---|---|---|---|
| 0 | 2,919 | 2,106 | |
| 32, as with debits | 5,089 and 6,449 | 4,730 and 4,385 | Both builds had the same pages |
| 64, as with payments | 6,356 | 6,253 | 7,461; 6,773 |

The first version probed one filter after the other, and cost 4.0 and 10.2 us more at 32 and 64 sets, on a busy Xeon. I had expected the processor to overlap those
independent loads by itself. It now computes all addresses first, and aligns filters to huge pages. The two changes were not timed apart on one host.

## Reading without blocking

The replica pins the IDs that an entry names before it applies it, and follows the links from a raise to its hold. A pinned lookup stays complete when a set gets its file.
A lookup that is not pinned reads its page itself, which is what a replay and the tools do. On the event loop that would be slow but right, and the simulator fails on it.

The simulator found two costs that I had dismissed:

- Each entry of a backlog waited for the disk in turn, and a new leader missed P5 in 3 of 3,000 seeds. A waiting entry now starts the reads of the next 256 KiB of entries.
- A follower that needed a snapshot received all files again. It now lists those that it has.

Reads do not start when an entry is appended. One new ID in 500 to 1,000 needs a page, which is beyond the p99.

## Slot moves

A move sends sealed records through the target's log, which seals them again. Handing over whole files would be faster, but would copy all slots' records to each target, and need a transfer outside the log.
The target can seal between any two records, and cannot remove a sealed one. So the order of sets cannot say whether a payment or a request with one ID is the later use.
The later expiry time decides, except that the payment of a voided debit always wins: otherwise a second void would refund again.

## Measurements

`benchmarks/request_ids.py` with three nodes and 100,000 cards on a quiet 32-core AMD EPYC. Ranges are over three runs on one filled shard. The files were in the page cache, so a repeated ID pays one disk read more on a host with less memory.

| | Empty | 26.5 million debits |
|---|---|---|
| Files | | 17, with 937 MB |
| Leader's resident memory, with a feed of 32 MB; its peak | 57 MB | 211 to 247 MB; 273 to 328 MB |
| Read and write p99 at peak load | 0.66 and 1.98 ms | 0.71 to 0.76 and 2.03 to 2.14 ms |
| A new ID, p50 and p99 | 0.65 and 1.03 ms | 0.71 to 0.76 and 1.16 to 1.31 ms |
| A repeated ID, p50 and p99 | 0.68 and 1.09 ms | 0.93 to 1.00 and 1.69 to 2.09 ms |
| Restart of all nodes | | 2.6 to 2.8 s |
| An empty node | | 4.6 to 4.7 s |

`BenchmarkWeekOfPayments` puts 47 million records of authorizations and captures into one state, without nodes (one run on a busy Xeon). They made 53 files with 75 bytes for each ID, and 116 MB of filters.
The state counted 203 MB before the last seal. The slowest seal took 1.3 s, and a snapshot with its loading 0.33 s.

## The default retention

It rose from 1 to 48 hours, so that a daily job can be repeated the next day. Seven days fit the memory, but no limit bounds the disk: a shard with a steady 10,000 debits/s
would need 64 GB for two days, and 224 GB for seven (calculated). A cluster file without the setting keeps one hour, because nodes of 0.5.0 read it too.
