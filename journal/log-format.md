# Telling a torn batch from damage with one sync

## Problem

A power loss can keep any subset of the last batch's sectors, and that must not put a node into recovery: after a full
outage every node would be there at once. A flipped bit in the last *synced* batch must, because truncating it and voting
loses an acknowledged write. 320 logs share a disk that completes about 25,000 syncs/s, so a batch gets one sync.

## Options

| Option | Verdict (by reasoning; only the last was built) |
|---|---|
| One checksum per record | A damaged last record and a torn one look alike |
| Record the synced length elsewhere | Two syncs per batch, which halves the batch rate |
| A checksum in every sector, one unsynced batch at a time | Chosen. A torn sector is valid or blank; a damaged one is neither. Costs 30 of 512 bytes |

## Decisions that followed

- **Erase a torn batch at start.** Its successor has the same number and position, so two complementary torn batches could
  join into one that nobody wrote. Starting a new segment at each restart also prevents that, but adds a file per restart
  of a crash loop. `TestEverySubsetOfTornBatch` builds that pair for all 1,022 subsets of ten sectors.
- **A manifest lists each segment before its first batch.** Otherwise a deleted newest segment looks like a shorter log.
- **Recycle with a random segment ID in each sector.** Old sectors then count as blank, and a rollover needs no zero-filling.
  `TestSteadyStateRecyclesSegments` asserts that none happens from the fourth snapshot cycle on. Until the first snapshots,
  zero-filling does double the bytes written, but adds only one write per 64 batches.
- **Zero-fill in step with the log**, 256 KiB at a time. Nodes under equal load roll over together, and 320 x 8 MiB at once
  would hold up every log write. The first segment has 256 KiB, so 320 new nodes write 80 MiB.
- **Every batch repeats the hard state and the snapshot position.** Open then finds both by bisecting the newest segment, and
  a restarted leader can release its promises before it reads its log.
- **Repair copies the valid prefix into a new segment** and switches with one manifest update. Creating a new node is the same
  code with an empty prefix.
- **All I/O is direct.** Snapshots stay out of the page cache, and after a failed sync no read can return data that only the
  cache holds.

## Measurements

One 32-vCPU virtual machine, ext4 without a journal, while other builds ran: indicative only. Each process ran only the
store and the event loop.

| Case | Open | Load |
|---|---|---|
| 1 node, 35 MiB of log | 4 ms | 123 ms |
| 320 new nodes at once | p50 36 ms, worst 174 ms | p50 20 ms, worst 64 ms |
| 64 nodes at once, 4 MiB of segments each | p50 42 ms, worst 77 ms | p50 143 ms, worst 181 ms |
| 320 such nodes at once | p50 139 ms, worst 384 ms | p50 526 ms, worst 789 ms |

Probing a segment's first block before bisecting it, so that the prepared segment takes one read, moved the last row's Open
from p50 194 ms (one run each). A crash and restart on the memory file system takes 0.17 ms and allocates 114 KB.

## What the tests found

The resize test found that a snapshot with an extra block of zeros was accepted; the reader now checks the exact size. The
crash tests found nothing, so we checked that they can fail. Each of these planted defects was caught: no erasing of a torn
batch; no directory sync after a new segment, after a snapshot's rename, or at Open; no segment sync at Load; compaction one
index too far; either change-time check removed.
