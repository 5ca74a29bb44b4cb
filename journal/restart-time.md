# Restart time with many request IDs

## Problem

All 320 nodes of one machine must serve again within 20 s with 100 million keys. That took 11 s with few request IDs and 23.7 s with
52 million, and an hour at peak load leaves 90 million.

## Roofline

A node then has 1.56 million keys and 1.41 million IDs. It reads one snapshot and the whole log. The log grows to 1 to 1.5 times the
snapshot's size S before the next snapshot starts, and by about S/5 while that is written, so it averages 0.9 S. The work depends on the load
that wrote the log, because each batch fills whole blocks of 4 KiB.

| For each node | Log of peak load (calculated) | Log of 900,000 debits/s (measured, 1.25 million IDs) |
|---|---|---|
| Snapshot | Up to 86 MB | 50 MiB |
| Log, with its blank space | 90 MB | 65 MiB |
| Debits to replay | 120,000 at 680 bytes each; more on a follower that defers its writes | Most of the IDs, at about 50 bytes each |
| Page faults | About 40,000 | 52,000 |
| Read by 320 nodes | Up to 56 GB | 37 GB |

| Limit | Budget of 20 s |
|---|---|
| Disk | 41 GB at 2.0 GB/s, which direct reads into ordinary pages reach; 90 GB at 4.5 GB/s, into huge pages |
| CPUs | 1.5 CPU-seconds a node on 24 CPUs; 2.0 on 32 |
| A key or ID of the snapshot | A checksum, two hashes, a copy of about 30 bytes, 1/100 of a page fault, and no cache miss |
| A replayed debit | SHA-256, CRC-16, SipHash, three xxHashes and three cache misses: two index entries and the record |

So a log of peak load is limited by the disk, and a dense log by the CPUs. A majority of loaded nodes is not enough, because the
restart check waits up to an election timeout for all voters.

## Profile

One node with 617,000 IDs in its snapshot and 832,000 debits in its log spent 4% of its CPU time on reading the log, 27% on the snapshot and
68% on the replay. A debit cost 1.7 us, about half of it in the three cache misses, which it took in turn. In the whole cluster, the disk was idle
for the second half of the restart, while all 24 CPUs were busy. So the nodes do not stay on the followers' CPUs, and do not wait for each other.

## Changes

CPU milliseconds of that node, as the median of seven alternating runs (lowest to highest). Each row includes those above it.

| Variant | Log | Snapshot | Replay |
|---|---|---|---|
| Before (a75e223) | 90 (77-96) | 565 (390-587) | 1,402 (1,159-1,505) |
| Prefetch for 32 commands of an entry at a time (df8b231) | 90 (72-103) | 530 (398-596) | 847 (583-932) |
| Records copied as they are; one multiplication as the hash of a digest (dfaa5c4) | 87 (74-103) | 423 (272-443) | 663 (571-851) |
| Counting sort of the index segments (be871dc) | 89 (69-103) | 364 (246-387) | 826 (543-874) |
| Reads of 2 MiB into a huge page | 82 (69-84) | 353 (237-364) | 819 (534-862) |

The last four figures for the replay are within the noise. dfaa5c4 also prefetches for the removal of expired IDs, which this data lacks.

Direct reads by 64 threads on an idle machine, one run of 1.5 s each:

| Read | 256 KiB | 1 MiB | 256 KiB, huge page | 2 MiB, huge page |
|---|---|---|---|---|
| GB/s | 2.03 | 2.10 | 4.72 | 4.52 |

The last change lets nodes load on the quarter of the CPUs that `leasekv local` otherwise leaves to clients, whom no shard serves at that time.

Seconds from the start of `leasekv local` until `ready`, with 64 x 5 nodes and 100 million keys on an otherwise idle 32-vCPU machine. The two
variants of a row loaded the same directory alternately. Both logs are dense, which is the worst case for the CPUs.

| Data | Old | New | Change |
|---|---|---|---|
| 80 million IDs at 900,000 debits/s | 37.3, 38.1, 36.4 | 24.2, 23.6, 22.2 | The table above, with the log still read 256 KiB at a time |
| 90 million IDs at 625,000 debits/s | 26.0, 22.2, 21.9 | 21.8, 20.7, 20.8 | 32 CPUs instead of 24, and the log read 2 MiB at a time |

**That still misses 20 s**; `benchmarks/run.sh restart`, which ends with a log of ten times peak, and the fast profile were not timed here.
The further CPUs gained 7% instead of 25%, for two reasons. A node's user time rose from 1.19 to 1.33 s. And all nodes read their logs at the same
time: for the first 6 s the disk delivers 3.3 to 4.4 GB/s with about half of the CPUs idle, and for the last 10 s it is nearly idle.

No format changed, and a start verifies what it did before: every checksum, the state hash, and the absence of duplicates.
`go test ./internal/shard/kv -run '^$' -bench 'Restore|Replay'` times the two phases.

## Staggered loads

Each node reserves an interval in memory that it shares with the other nodes of its supervisor, in proportion to the size of its log, and loads when
the earlier intervals are over. A lone node does not wait. A lock would need no rate, but a paused holder would block the others. The delay is at most E.

Seconds from the start of `leasekv local` until `ready`, alternately on one directory of 100 million keys and 90 million IDs (38 GB), on an otherwise idle machine:

| Bytes of log a second for each CPU | Runs |
|---|---|
| No delay | 18.8, 20.1, 21.7 |
| 70 million | 15.8, 19.4, 19.2 |
| 50 million | 16.9, 19.2, 17.6 |

We chose 60 million. With 100 million, in one run, the disk's queue was still long for 8 s and nothing was gained. Smaller data could have lost, because the
rate ignores what a log holds, but did not:

| Data | Before (cfb3e78) | After |
|---|---|---|
| 100 million keys after their bulk load, 12 GB of log | 9.9, 9.5, 8.9 | 8.2, 8.4, 7.6 |
| 10 million keys, 1.7 GB of log | 2.1, 2.0, 2.2 | 2.1, 1.9, 2.0 |

That last row was too small a sample. With 2.6 GB of log, the start took 2.2, 2.2, 2.2 and 2.1 s against 1.9, 2.0, 1.9 and 2.0. And after five minutes of peak load, the
restarts of the fast profile's failover measurement had a median gap of 3.39 s instead of 2.33, and violated P5. Alternating runs with younger logs had shown no
difference (2.52 against 2.50 s in 14 trials). So since 76c1594 a log below 32 MiB is loaded at once. That this removes the violation is not shown:
the next run met a host that withheld 12 vCPUs, missed three other targets, and ended as inconclusive without a result for the restarts.

The CPUs are the remaining limit: the loads take about 15 s of all 32, a quarter of it in the kernel.

### The exit of the killed nodes

The figures of `benchmarks/run.sh restart` begin at the kill. They include 3.0 to 3.9 s in which the kernel frees the memory of the
killed nodes, for the last 2 s only on the followers' 8 CPUs. The benchmark now prints both times. Twice that exit outlasted the 3 s for which a new
supervisor waited for the directory lock, and the start failed. The wait is now 10 s, which is also how long a second supervisor takes to be refused.

## Dense logs and the change feed

With the machine service, a node writes its own log about once a second, so even a log of peak load is dense. The feed adds 32 MiB to each snapshot, and a record to each replayed debit.
Two shards of five nodes, with 1.56 million keys and 1.4 million IDs each, restarted on three vCPUs of a busy host. Each row is one run, and the first two were profiled:

| Variant | Seconds until `ready` | CPU-seconds of a node | Replay | Snapshot | Applied after the election |
|---|---|---|---|---|---|
| Before | 10.7 | 3.0 | 67% | 10% | 10% |
| Both changes below | 8.1 | 2.3 | 46% | 32% | Below 4% |
| The same, without the profiler | 6.9 | 1.9 | | | |

- **A request ID counts as 256 bytes of log.** A snapshot of 118 MB is then due after about 570,000 debits instead of 3 million. The calculated price is 200 bytes of snapshot for each debit and node instead of 40:
  25 MB/s for 64 x 5 nodes at peak, and ten times that at ten times peak. Its effect on the p99s was not isolated. Fewer than 262,144 IDs make no snapshot due, which spares small shards the fixed costs.
- **A follower's checkpoint stores its applied index.** Its service knows no confirmed index, so the stored one stayed that of its last write outside the grant.
  The rest of the log was applied on the event loop after the election, when a shared host has confined the followers to a quarter of its CPUs. We found that only because `applyCommitted` was in the profile.

On an otherwise idle machine, 16 such shards restarted on 8 vCPUs in 14.6, 15.4 and 14.9 s from the kill. That has the CPU share of the whole cluster, but four times its disk share, and no CPU placement.
Their IDs were written at 500,000 debits/s, with a write p99 of 12 s; whether the further snapshots contribute to that is not known. A run of all 64 shards exceeded its timeout of 250 s without a result.

10 s for 320 nodes on 32 CPUs, less 3 s for the exit, leaves 0.7 CPU-seconds for a node. The snapshot alone took that much here, and apart from the zeroing of pages no function has 6% of the profile.
So a still shorter log cannot reach the target. Loading only a majority first would save 40%, but the restart check then needs answers from nodes that have read only their log. That was not built.

## A clean stop can cost an election timeout

After SIGTERM to `leasekv local`, the next start took 10.2 or 10.3 s in 5 of 8 runs, two of them without staggered loads, and otherwise 2.0 or 2.1 s. In the one run that we
inspected, 63 shards had a leader after 2 s. In the other, the stopping leader had handed over, and its successor won the next term 7 ms after its own SIGTERM.
After the start only the successor released its term. Probably the other nodes still had the stored promise to the first leader, which that release does not end.
It costs time but no answer, and was [fixed later](restart-check-copies-logs.md#the-start-after-a-clean-stop).

## Tried without a gain

| Attempt | Result for the same node |
|---|---|
| Huge pages for all tables | 22,000 page faults instead of 47,000. The snapshot's system time was 99 to 505 ms against 76 to 201, probably because the host has to supply free huge pages again |
| Huge pages for the indexes only | Snapshot 383 ms against 343; replay unchanged |
| Overwriting a value of equal size in its cell | Replay 734 ms against 761, within the noise |
| CRC-16 over four bytes a step | Replay 714 ms against 761. Not kept: reads would share its four times larger tables |
| CRC-16 next to SHA-256, so that they overlap | No change |

No function of the replay now has more than a sixth of its time.

## Not built

| Option | Reason |
|---|---|
| Snapshots at 0.5 to 1 times S | Calculated: 12% fewer bytes at a start, for half again as many snapshot writes at all times |
| Followers that vote first and replay later | Only 64 nodes would replay before reads resume, so it is the largest remaining gain. But the others would then acknowledge writes slowly for half a minute |
| Replaying while the log is read | The snapshot that counts is known only at the log's end, and a later batch can replace entries |

## A bound on the replay

At [the target's size](target-size.md), replay was 70% of a restart. The weight of 256 bytes for an ID allowed over five million debits in one log, and counted a payment command, which takes four times as long, almost like a debit.
A restarted node also forgot that its snapshot was overdue, because the count was reset before the pace was computed.

Snapshots now keep an estimate of the replay below 1 s for each 600 MiB of state. We count commands, request IDs and changed cells instead of timing the apply. A timer would include pauses and the cold caches of a node at 390 writes a second, and would read zero in the simulator.
The weights are fitted to 2.3 us for a debit and about 10 us for a payment command. They are constants, so a slower CPU replays for longer.

`benchmarks/recovery.py`, five nodes on one disk of an idle 32-core host. These are single runs, and show all changes together, those to [catch-up](catch-up.md#the-stored-log) included.

| | 0.5.0 | New | Target |
|---|---|---|---|
| Restart after 1.5 million payment commands at 36,000 a second | 24.3 s | 6.4 s; 6.3 s when repeated at once | 5 s; at most 10 |
| Its leader's user and kernel time, and page faults | 15.9 s, 1.5 s, 420,000 | 4.4 s, 1.7 s, 394,000 | |
| A follower returns after 26 s | 13.2 s | 2.1 s | |
| An empty follower | 12.8 s | 3.8 s; 6.7 and 2.7 s after the restart | 3 s |
| Those payments: read and write p99; the generator's lag was 5 ms | 9.3 ms, 14 ms | **27 ms, 72 ms** | |
| Written by a node meanwhile | 0.7 GB | **4.8 GB** | |
| Storing the keys and holds | 75 s, 2.4 GB | 79 s, 8.0 GB | |
| Storing 6.7 million debits | 51 s, 2.0 GB | 56 s, 5.7 GB | |

**The restart misses 5 s after such a burst.** It is 92 times the shard's peak, and would need a snapshot of 900 MB every 4 s. We first let snapshots try that. A test that stores 61 million keys then ran out of time, on a busy host, so they are limited to 128 MiB of state a second.
On a disk that was the bottleneck, that limit still gave 13 GB for the keys and holds, because a slower load saw more snapshots. So their jobs also take at most a quarter of the time; the table precedes that rule.
At peak, the bound of 2 s holds with a snapshot every 17 minutes of debits or 5 minutes of payments (calculated). That is 2 or 7 KB for each command, and up to 6 TB a day on a machine with 22 nodes.

The p99 of the burst is the price. Five nodes wrote 520 MB/s to one disk, and a snapshot that is behind takes steps of up to 1 MiB on the event loop. We have not separated these causes.

A second run on such a host had the limit on disk time. Both versions filled their shards side by side, and ran the last three rows alone. Latencies are the read p99, the write p99 and the generator's lag, in ms, without steal.

| | 0.5.0 | New |
|---|---|---|
| Written for the keys and holds, and for the debits | 2.1 and 2.1 GB | 6.8 and 3.5 GB |
| An empty follower directly after that load | 22.8 s | 8.5 s, probably with a long log after the snapshot |
| The next start | 14.3 s | 7.3 s |
| 15 s at peak, in which all five new nodes write an overdue snapshot | 0.78, 2.5, 0.4 | 0.82, **20**, 0.4 |
| 60 s of payments at ten times peak; each new node writes about two snapshots | 4.6, 7.6, 2.5 | 4.3, **11**, 2.5 |

So snapshots cost reads nothing measurable, and delay writes, here with every replica on the same disk. With one replica on each disk, a majority should hide much of that, which remains to be measured.

### Restoring on several CPUs

The tables follow each other in the file, so one thread for each would have needed an index of the chunks. Instead, batches of 8 MiB are decoded and hashed in parallel, get their memory in one serial pass over runs of similar records, and are copied in parallel, while the next batch is read. The indexes are partitioned and sorted in parallel too. No format changed.

One snapshot of 762 MB, on a host with a load average of 30 to 130:

| Variant | Seconds | User | Kernel | Page faults |
|---|---|---|---|---|
| One thread | 6.4, 5.5 | 3.5, 3.6 | 1.3, 1.0 | 305,000 |
| **Eight threads** | 1.1 to 1.9 in four runs | 2.6 to 3.7 | 0.9 to 1.2 | 327,000 |
| The same with `MADV_POPULATE_WRITE` for each run, alternately | 1.3 to 1.8 | 2.8 to 3.2 | 0.8 to 1.5 | 325,000 |
| Huge pages for all but the keys, with that call; two runs beside it | | 4.1, 3.7 against 3.9, 4.0 | 2.6, 2.0 against 1.3, 1.1 | 181,000 |

Neither way to reduce the faults gained anything, as [before](key-table.md), so both are removed. Huge pages did shorten the replay by 6 to 9%. The CPU time is unchanged, so a machine whose CPUs are all loading gains only from the shorter log: 22 nodes on 8 vCPUs need about 16 s (calculated).

Replay itself is no cheaper. Its profile is flat, and cache misses are about a third. We estimated 10% from prefetching the holds and the further keys of a payment, and only in entries with many commands, which peak load does not produce.

## A majority first

With 16 x 5 large nodes on 12 machines of three vCPUs, reads resumed 22, 31 and 34 s after a power loss (half, 90% and the last of the shards). The CPUs were busy for 14 s, and then 12 to 35% idle while shards still waited.
A restarted node waited for the answer of every voter, which a loading node did not give, so the order of loads gained nothing. And the first majority was the preferred leader and the two members with the lowest IDs, who are not spread evenly.

| Option | Outcome |
|---|---|
| Vote and acknowledge from the log, and build the state later | Not built. P6 forbids a vote from a damaged directory, and the snapshot is verified only while it is restored. The new leader needs the state hashes of a majority anyway |
| Verify the snapshot first, and restore it later | Not built. It reads 18 GB twice on a machine with 22 nodes |
| Give the loading core its log early | Not built. About twenty conditions in the core assume that it has none until it is loaded |
| **A second core that gets only probes** | It has every check of history, generation and conflict, and cannot vote, because nothing runs its timers or stores its state |

An answer is safe although the snapshot may prove damaged: it states only the log, and damage could as well arise after it. A node that suspects a rollback, or that a peer has reported as a copy, gives none.
The planted defect `preview-omits-log` answers without the log, and the simulator loses a write that a rolled-back node had acknowledged.

## Less CPU time

One snapshot of 925 MB (7.8 million keys, 1.8 million leaves of holds, 1 million payments and 6.7 million IDs) and its log of 529,000 payment commands, on one thread of a host with a load average of 40 to 100. The two replays of a row ran side by side, and figures vary by a fifth between rows.

| Change | CPU-seconds in user mode, before | After |
|---|---|---|
| Restore: hash each key while it is decoded, skip the second decode, and partition an index into groups of 16 segments instead of single ones | 2.9 to 3.8 in four runs | 2.2 to 2.8 in four |
| Prefetch all keys, holds, payments and IDs of a command in the same two rounds: entries of 70 payment commands | 5.8 | 5.5 |
| The same, one payment command in each entry | 7.8 | 7.5 |
| The same, one debit in each entry | 3.3 | 2.8 |
| Prefetch across the entries of a replay (removed) | 7.5; 2.8 for debits | 7.5; 2.9 |
| Huge pages for all tables (removed): replay | 5.9 | 5.9, and the restore's kernel time rose from 1.1 to 3.3 |

We expected a third from prefetching, because that is the share of the cache misses. But overlapped misses were hardly faster than serial ones, probably because each needs a nested page walk, and huge pages in the guest do not shorten the host's part. The rest of a payment is about twelve changes of records, and no function has a tenth of the time.
The kernel still takes 0.9 s for 370,000 page faults. A debit in an entry of its own, as at peak, takes 5 us on this host, where the bound assumes 3.7.

**The page image was not built.** It would save the user time of the restore, but not the faults or the replay, and its indexes would need a copy-on-write pass of their own. Loading three nodes of five saves as much.

## Fewer and slower snapshots

The bound had to suit five loads where three now suffice, so it rose from 1.7 to 2.5 s for a node of 1 GiB, and a snapshot starts at 55 to 83% of it instead of 50 to 75%. Small shards keep 1 s, because many of them share a CPU.

An overdue snapshot was written without any pace, which is what raised the write p99 to 20 ms. It now has 16 MiB/s beside the usual pace. We first meant to keep its turn on the host at such a rate, but a turn of 30 s would have delayed the transfers that share those turns.

`benchmarks/recovery.py`, one run on an idle 32-core host, with [sealed request IDs](sealed-request-ids.md) too: a snapshot of 632 MB and 330 MB of ID files. The earlier column is from the tables above, on another host. A restart lasts until the supervisor's `ready`, which polls with a growing interval and was 1.2 and 1.7 s after the lease in two smaller runs. The benchmark now prints both times.

| | Earlier | Now | Target |
|---|---|---|---|
| Restart after 1.5 million payment commands at 92 times peak | 6.4 s | 5.5 and 5.2 s; 15.5 s with two CPUs for five nodes | 5 s; 15 s with 0.45 CPUs a node |
| Restart after a minute at ten times peak | | 3.0 s; 10.5 s with two CPUs | The same |
| The leader's user and kernel time in those two restarts on two CPUs | | 5.9 and 1.3 s; 2.8 and 1.0 s | |
| An empty follower | 2.7 to 8.5 s | **4.3 and 4.7 s** | 3 s |
| Write p99 at peak, beside five overdue snapshots | 20 ms | 2.8 ms | |
| Write p99 at ten times peak | 11 ms | **18 ms** | |
| Read and write p99 at 92 times peak | 27 and 72 ms | **67 and 188 ms** | |

The last two rows are worse, and we have not separated sealing from the other changes of this release. The empty follower took 7 to 8 CPU-seconds for 960 MB and its replay.

Those runs also showed that the first nodes to start took the turns, whatever their priority, because a turn is never taken back. Any three are a majority of one shard, but not of the shards of a machine. Nodes outside the first majority now wait 300 ms before they ask.
