# Listing the next segment in time

## Problem

In a bulk load on a slow disk, [batches waited 1.7 to 3.2 s](snapshot-pacing.md) for the next segment, and a leader hands over after 4 s.
A segment holds 16 to 32 average batches, and the next is listed at two thirds of it, which leaves the time of 5 to 10 batches. Listing took
four syncs in series: the segment, the directory, the temporary manifest, and the directory again after the rename. When a disk slows,
batches also grow at once from about 40 to 220 KiB, and the active segment still has the size for the small ones.

## Options

A temporary patch slept in the file system calls, 50 ms for a write or a batch and 100 ms for a sync, and logged each batch. We loaded
1.56 million keys into one shard of five nodes, about 2,000 batches in all. One run each, on a busy machine, where the sleeps dominate.
The cells are the batches that waited, their total wait and the longest, with both times in syncs.

| Variant | Slow from the start | Slow after 16 MB of log | Kept |
|---|---|---|---|
| Before (3cca19e) | 57; 202; 7.6 | 47; 101; 8.4 | |
| Fill and sync the segment by one third, and list it at two thirds | 50; 227; 10.7 | 20; 54; 11.4 | No |
| **The first three syncs run concurrently** (cf65105) | 30; 105; 5.6 | 34; 45; 4.6 | Yes |
| That, and the zeros are written by one third | 32; 96; 4.3 | 15; 33; 9.0 | No |
| That, and zeros in writes of 8 average batches, up to 1 MiB, instead | 30; 75; 4.6 | 12; 8; 2.5 | No |
| All three | 26; 60; 4.4 | 13; 2; 0.5 | No |

- Our first guess, an earlier start, left the longest wait as it was or worse: the whole preparation took longer than a segment lasted.
- Larger writes of zeros are the next thing to try. They were not measured on a real disk, where they lengthen the queue of every other
  log. Sleeps do not model that, and they overstated the gain of the kept change (half of the total wait, against a third below).
- A second listed segment, or listing earlier, was not built. A node that then became idle would read more blank space at its next start.

## Why it is safe

A start never reads the temporary manifest, and deletes an unlisted segment that holds no batch. So the three syncs need no order among
themselves. They only have to end before the rename, and any error prevents it. The sizes of segments, the time of listing, the format
and every check at start are unchanged.

`TestFaultAtEveryOperation` fails if any one of the three syncs is removed. The tests in `slow_disk_test.go` use simulated time: with serial
syncs, every rollover of a bulk load waits, and the longest wait is four syncs. Now only those of the first, small segments wait, for at
most two. Simulator seeds 9,000,001 to 9,040,000 had no violation.

## Result

20 million keys into 64 x 5 new nodes, beside four `dd if=/dev/zero bs=16M oflag=direct` writers on the same disk. Three alternating
runs on an otherwise idle 32-vCPU machine:

| | Before | After |
|---|---|---|
| Mean write of the disk, ms | 18, 25, 23 | 22, 23, 21 |
| Batches that waited | 1,154, 1,225, 1,217 | 942, 918, 862 |
| Total wait, s | 364, 548, 569 | 335, 355, 399 |
| Longest wait, s | 1.41, 1.72, 1.49 | 0.96, 0.90, 1.27 |
| Waits over 1 s | 1, 12, 39 | 0, 0, 36 |
| Bulk load, s | 17.6, 22.4, 22.1 | 18.8, 20.8, 22.5 |
| Leader changes | 0, 0, 0 | 0, 0, 0 |

That disk was not slow enough for a handover. One shard with sleeps of 300 ms for a write and 600 ms for a sync, from 16 MB of log on, was:

| | Before | After |
|---|---|---|
| Longest wait, s | 6.0, 7.5, 4.2 | 3.3, 3.3, 5.1 |
| Leader changes | 0, 3, 0 | 0, 0, 0 |

## What remains

The wait is shorter, not gone, so a slow enough disk still caused handovers, until the limit [covered one operation](write-overload.md). The load of 100 million keys was not repeated.

- A flush took only 3 ms on the real disk, and a batch's own write 100 to 180 ms. So each write in series counts: the remaining zeros,
  the header and the temporary manifest.
- A new node's first segments hold only one to ten large batches.
- A listing also waits for an unlisting in progress, which takes two syncs after each snapshot. A batch that is too large for the
  segment being listed waits for a second listing.
