# Catch-up under continuous writes

## Problem

A follower of a large shard that fell behind never caught up, and `status` said `ok`. There were three causes:

- One snapshot chunk of 256 KiB a round trip is at most 26 MB/s at 10 ms, and 5 MB/s at 50 ms.
- The leader kept 32 MiB of log, so each snapshot was obsolete before it was installed.
- Appends had a fixed window of 2 MiB, 42 MB/s at 50 ms. That is also the rate at which the quorum commits, so at the
  highest load a follower had no spare capacity.

The simulator missed it, because it checked convergence only after the writes had ended, on links of unlimited rate.
With `checkCatchUp` in 2% of the runs, 8 of the first 3,000 seeds failed on the old code.

## The window

| Option | Outcome |
|---|---|
| A larger fixed window | Not built. 12 MiB is 12 s of queue on a link of 1 MB/s, and heartbeats wait in that queue |
| A second connection for bulk data | Not built. Released nodes replace a peer's connection when a second one arrives |
| A window from the measured minimum round trip | Not built. It needs a rule for when that minimum expires |
| **One message more than the follower acknowledged in the last heartbeat interval** | One number a follower. It grows while the round trip is shorter than the interval, and the queue is about one interval long on any link |

With the new window capped at 2 MiB, the test case "highest admitted rate" still fails, so appends need it too.
A follower that is not lagging keeps 2 MiB as its least window, so that bursts commit as before.

A timer alone must not resend: on a link that needs longer than the timeout for one chunk, the duplicates fill the queue.
The sender also waits for the acknowledgement of a round that it sent after the chunk.

## The log

A snapshot of size S takes S/B on a link of rate B, during which writes at a rate w < B add less than S. The same holds for
creating it on a disk that is faster than the writes. So 32 MiB + 2 S suffices. Reading old entries from the stored log would
need no memory, but storage has no index of its entries and recycles segments at each snapshot; it was not built.
Entries are kept until a follower has been silent for E instead of E/2, so a pause of 8 s needs no snapshot.

## Measurements

One shard of three nodes, `leasekv local --enable-faults`, on a busy 32-core host. `leasekv fault link --delay` added half the round
trip in each direction of one follower, which then got SIGSTOP and SIGCONT. It counts as caught up once it has applied the
commit index of the previous poll, 0.5 s earlier. Each figure is one run. The delay is injected above TCP, so the limits of the
kernel's socket buffers were not measured.

| `leasekv bench` | Round trip | Pause | 84f4b83 | New | Leader's RSS, new |
|---|---|---|---|---|---|
| `--keys 150000 --value-size 4096 --write-rate 3000` | 10 ms | 8 s | 36,368 entries behind after 40 s | 1.1 s, no snapshot | 772 to 919 MiB |
| | 50 ms | 8 s | 35,977 behind after 40 s | 1.1 and 1.1 s, no snapshot | 771 to 940 MiB |
| | 10 ms | 15 s | not run | 9.0 s, one snapshot | 772 to 1,032 MiB |
| | 50 ms | 15 s | not run | 10.6 and 12.1 s, one snapshot | 775 to 1,104 MiB |
| `--keys 20000000 --write-rate 25000` | 10 ms | 30 s | 16,649 behind after 90 s and two snapshots | 13.3 s, one snapshot | 903 to 1,003 MiB |
| | 50 ms | 30 s | 16,353 behind after 90 s | 23.8 s, one snapshot | 902 to 1,035 MiB |

## "Caught up"

A lag in entries or bytes means nothing without the write rate, and log time is not real time. So the leader notes the commit
index and its clock, and notes them again when the follower has synced that index. This overstates a steady lag by up to a
factor of two, and needs no history. The follower cannot tell deferred entries from lag, so each append carries the leader's result.

## The stored log

At [the target's size](target-size.md), followers that had missed 4 MB received 700 MB, after waiting for the leader to write it. The leader now reads its segments, and the log of up to twice a snapshot in memory is gone. [Restart time](restart-time.md#a-bound-on-the-replay) has the measurements.

| Question | Choice | Reason |
|---|---|---|
| Index | The lowest entry index and the end of each segment | A segment has at most 8 MiB. An index belongs to the last segment that begins at or before it |
| Replaced entries | The reader applies every batch of a segment, and fails if one is missing | A damaged or recycled batch could hide that an entry was replaced. The planted defect `stored-log-keeps-replaced` sends such an entry |
| Entries that only the shared log has | They stay in memory until a batch of the node's own log records their commit | Otherwise the disk could still hold their predecessors |
| Obsolete segments | Named in a tagged field of the manifest, and not read at a start | Listing them would add to every restart. Release 0.5.0 deletes them |
| How many | As many bytes as the snapshot, at most 512 MiB | That is an hour of a shard's peak at 380 bytes a command, and a mix of debits and payments had 58 in large entries. Without the machine service it fills a block of 4 KiB, which leaves 6 minutes |
| How many, later | As many bytes as the snapshot, without that cap | Beyond it, a transfer is faster (calculated). A dense log replays 16 times slower for each byte. One of a command in each block costs 2.9 us to read and 5 us to replay for each 4 KiB, or 1.9 ns a byte, against 2 to 3 for a transfer, so there the two are about equal |
| Messages | Ordinary appends | Followers of 0.5.0 need no change |

The simulator found these faults in the first version:

- A follower that held the snapshot's last entry, but had not applied it, was sent that snapshot forever. The leader now tries that position first.
- A bit flip in a retained segment outlasted a restart, and damaged the segment that recycled the file. Files that a load has not verified are deleted instead.
- Resending from the last acknowledged index whenever memory had overtaken a follower wasted the spare tenth of a link that was 90% full.
- A leader whose read of the log stalled did not hand over.

A follower that applies the log is an independent witness, unlike one that copies a snapshot. So it can now settle a difference between the state hashes of two other nodes.

## Sending from a follower

An empty node receives a snapshot and then replays the log after it. The leader's snapshot is on average 0.65 of the [bound](restart-time.md#fewer-and-slower-snapshots) old, and the newest of four followers' about 0.45 (calculated). The leader's event loop also encodes and encrypts every chunk.

| Question | Choice | Reason |
|---|---|---|
| Who has which snapshot | A field in each response to an append | An inquiry needs a state of its own, and a timeout |
| Whose state can be trusted | A follower offers a snapshot only after its hash has matched the majority's at or after that index | The copy later counts as an opinion |
| Flow control | The target acknowledges to the leader, which forwards that with its window | The leader must see progress to keep the log, and the window needs no second implementation |
| A failed source | After E/2 without a response of the target, or any refusal, the leader sends its own | One fallback covers a dead source, a cut link and a replaced or damaged file |
| A shard without a majority | The leader sends | Its takeover has rules of its own for slow copies |

A target that waits for its host's turn acknowledges nothing, which looked like a cut link, so it now answers a repeated chunk. A target that restarted cost two further timeouts, until the leader compared the nonces of its responses.
A source repeated its last chunk, which gets no response, until its delegation expired. That used half of the spare rate of a narrow link, so it now resends only after a renewal.
The simulator also found an endless transfer: a follower copied the last entry of the snapshot from a peer after its hint was set, and refused the snapshot for that reason. The refusal now raises the hint.
Preferring a source in the target's zone was not built, because the core knows no zones.
