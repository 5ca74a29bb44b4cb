# Fast slot moves

## Problem

At the target's size, on separate machines, `shard resize 80` made 10 of its 64 moves in 241 s. [Runs of chunks](slot-move-pipelining.md) removed only the first limit. These remained:

- A follower wrote a whole snapshot, about 700 MB, and read it back, to send a fifth of it.
- The target's leader refused the tail of each run, so its window never grew. Runs were JSON, and arrived as bursts ahead of the payments.
- The effects came from the feed, so a move started again if that wrapped. A release was refused after 2,048 records of any slot, and [the remedy](bugs/move-starves-under-bulk-load.md) throttled all slots.
- A purge committed 8 KiB at a time, and made two passes.
- A new shard waited one election timeout for leases that cannot exist.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where do the records come from? | A scan of a follower's memory, with its own copy-on-write beside that of snapshots | The newest snapshot on disk: it may precede `Begin` by more than the feed holds. A scan without copy-on-write, repaired by the effects: those are not whole records for the trie of holds or for a changed TTL |
| Who keeps the effects? | The export, only those of its slots, up to 64 MiB | Pinning the feed: five times the memory in a growth by a quarter, and the mover decodes every record again. A replicated queue: every replica and snapshot would pay |
| What does a release read? | The last 128 KiB of those effects, which every replica keeps | The feed, as before. A replicated number of the last record of the slots: one expiry under a bulk load on other slots still defeats the release. A replicated freeze of writes: a failed mover would block them until a further step |
| How does a move end under any load? | The mover halves a limit on the writes to the moving slots, as the live migration of a virtual machine does | Holding them entirely: draining megabytes of effects would outlast `request_timeout` |
| Who paces? | The mover states a rate, and the target's leader spaces the steps | The mover alone: a run is a burst of its whole size. The [pacer of bulk writes](bulk-class.md): a new shard has no payments, and on busy machines it stays at 64 KiB/s |
| How slow may a move become? | Its share of a minute for the whole plan | 256 KiB/s, as before: on busy machines the latency exceeds any limit without a move, and full-size moves ran at 0.7 MiB/s. A fixed 15 s for each move: a plan with many small moves takes minutes |
| Several moves in one shard? | No. One move already uses most of the target's event loop, and growing by a quarter keeps 16 targets busy | A list of moves in the slot table, which backups, archives and reassignments all read |
| The purge | Names in the log, paced like chunks, and a second pass only after a lost step | Each replica deletes by itself: hashes and counts would differ between replicas until all have finished |
| Moves during an upgrade | Refused, and a running plan waits | A second, slow path for leaders of 0.5.0 |

## Sixteen fast moves saturate a host

The first version raised its rate until a leader's own p99 rose. A new shard has no clients, and gateways answer the reads, so that signal came late or never.
These are single runs at peak with the generator's default skew, on 32 quiet vCPUs. Steal was at most 0.3, and the generator's lag below 0.8 ms. No request failed.

| Version | Keys | Step | Seconds | Moves | Pause, median and worst, ms | Read p99 and longest write, ms |
|---|---|---|---|---|---|---|
| Paced by the leaders' latency | 100 million | 64 to 80, gateways | 79 | 158 | 44, 289 | 745; 1,928 |
| Also by CPU load, with the changes below | 30 million | 64 to 80, gateways | 61 | 200 | 56, 434 | **6,226**; 2,105 |
| The same | 30 million | 80 to 64, Go client | 60 | 177 | 21, 265 | 9.9; 483 |

The second row is no gain, and the rows differ in more than the version. The [planner](slot-placement.md) had begun to move single busy slots, so most moves were below 0.5 MiB, and all had fixed costs.
A pipelined connection to a gateway answers in order, so each pause of a busy slot stops all such connections, while the Go client holds only that slot's requests. We attribute the difference between the last two rows to that, and did not trace it. The planner now drops small moves.

| Change | Evidence, from a busy host |
|---|---|
| Only the leader counts the keys of moving slots for `DBSIZE` | That pass on all five replicas took 1.6 s of a profile in which the purge took 0.6 s and the export 0.4 s |
| The scans of the purge and of that count take about a tenth of the event loop | Not isolated. They took up to half |
| A move slows down while the CPUs of its mover or of the target's leader are over 60% busy | Not isolated |
| Chunks and purges prefetch their index entries | `BenchmarkMove`: from 2.4 to 2.0 us a key with its request ID for the copy, and from 3.2 to 3.1 for the purge. One run each, so within the noise |
| A turn of the export lasts as long as the wait for it, and late steps are made up for | Not measured. With wake-ups of 1 ms, the scans of a full shard would take 6 and 25 s (calculated) |

## At the target's size

One run on separate machines went from 64 to 80 shards in **292 s**, against a target of 120. The new shards had started after 6 s, and no move started again.
Of its 165 moves, 66 had a median of 165 MiB and took 38 s, which is 4.1 MiB/s. The other 99 were of a few busy slots, and took 6.6 s each, probably for the scan of the whole source.

The large moves ran well below their least rate of about 14 MiB/s, and the cause is not traced. The steps in flight are limited by the *shortest* round trip, to about 240 KiB, which gives that rate at a commit latency of 60 ms. The export's scan on busy CPUs is the other candidate.
The next measurement is the time that a mover spends in `ReadBatch` and in `ProposeRun`.

## Open

- The read p99 misses 2 ms during a resize at peak, by far through pipelined connections. The next measurement is the same run with uniform keys and with `--parallel 4`, which separates the number of pauses from the shortage of CPU time.
- The [stalls of 2 s in a shrink](slot-move-hosts.md#the-result-at-full-size) did not recur in the one shrink above, which had fewer keys. Their cause is still unknown.
- The rate of a single move over a network of 2 ms has no measurement on a quiet host. Two runs ended at their time limit before any result.
