# A slot move does not end under a bulk load

**Found by** a model checker of the gateway, on processes. One connection sent debits to 40 keys as fast as a gateway took them, while `shard move` moved slots with some of those keys. No request failed, and no reply was wrong.

| Release | Delay of each link | Slots | Result |
|---|---|---|---|
| Before the fix | 30 ms, without load | 0-6000 | Moved in 0.9 s |
| Before the fix | 30 ms | 0-6000 | Not moved in 60 s. It started again, because the feed had dropped its records |
| Before the fix, and 0.4.0 | 30 ms | 0-1000 | Moved only when the load ended, after 34 s |
| Before the fix | None | 0-1000 | Moved only as the load ended, after 31 s. Another run, with 2 ms, took 2.7 s |
| Before the fix | 5 ms | One without writes | Not moved in about 40 s |

**Cause.** `followEffects` sent one step to the target, with at most 16 KiB of effects from at most 2,048 feed records of any slot, and waited for its commit. It released the slots only once one step held all missing effects. A source that wrote more during each commit stayed ahead, and nothing throttled its writes. Each step counted as progress, so the stall timeout did not end the move.

**First fix.** No log entry changes its meaning, so it needs no feature version.

- The mover doubles the number of reads in a step, up to 64, whenever the backlog has not shrunk. A move that catches up anyway keeps its small steps.
- Once a step has reached the end of the feed, or the largest step falls behind, it proposes the release.
- A leader whose release is refused for too many later writes closes its window of admission until the export ends, for at most twice its target latency. It then stays open for as long. A leader of 0.4.0 only refuses.

The same load on 4 CPUs, one run each. No request failed, and the longest gap between replies was 0.27 s.

| Delay of each link | Slots | Before | After |
|---|---|---|---|
| 30 ms | 0-1000, without writes | Not moved in 60 s | 2.3 s |
| 5 ms | One without writes | 35 s | 0.9 s |
| None | 0-1000, without writes | 43 s | 0.6 s |
| 30 ms | 0-6000, with writes | See above | 35 s. The purge took over 25 s more |
| None | 0-6000, with writes | Not run | 6.4 s |

**Cost.** Outside a move, admission compares the backlog with a field instead of a constant. Under a bulk load, the target applies entries of up to 1 MiB, which delays its reads. Small senders share their reserve with the bulk sender, and wait once it is used up.

The throttled sender waits longer. One Go client sent debits at a fixed rate for 16 s, during two moves of 100 slots. Without the fix, at least one move ended only after the load; with it, each took at most 7.1 s. No request failed. One run each:

| Delay of each link | Debits a second | Longest debit, s, before and after | Longest write of a second, sequential client, s |
|---|---|---|---|
| None | 80,000 | 0.04, 0.09 | 0.03, 0.07 |
| 30 ms | 40,000 | 0.23, 0.85 | 0.19, 0.15 |
| 60 ms | 30,000 | 1.2, 2.4 | 0.39, 0.29 |
| 100 ms | 15,000 | 1.3, 3.7 | 0.44, 0.53 |

A model checker measured the following on 4 shared CPUs, with a link delay of 15 ms, mostly in one run each. Its build also logged the steps.

- A throttling lasted about 500 ms, in which 3 to 5 steps of 1 MiB committed. The test of that time therefore modelled 4.
- With 40,000 debits a second in the moving slots, the target's reads took at most 29 ms instead of 7 ms. The debits in the reserve defeated further releases, and the move ended after 10 throttlings and 13 s.
- With 40 connections that sent 8 MB/s to the leader, the reserve was used up in each of 6 throttlings. Sequential debits of another slot took up to 566 ms instead of 84 ms.
- After a kill of the mover's node, a kill or pause of the source's leader, and `plan cancel`, each during a throttling, the load regained its rate and no acknowledged write was missing.

**What stayed open.** The move started again if the feed wrapped before its end. Under a lag of well over 100 ms, the throttling could end before the next release arrived, and it delayed the writes of all slots.

**Second fix.** The [export keeps its own effects](../fast-slot-moves.md), a release reads only those of its slots, and the mover limits only the writes to those slots. One run each on a busy host, with a feed of 1 MiB and slots 0-6000 of 2 x 3 nodes:

| Delay of each link | Load on the source | Move | Longest debit of a second client, at 200 a second |
|---|---|---|---|
| None | 4,000 values of 4 KiB a second | 1.4 s, for 21 MiB | 24 ms |
| 100 ms | 15,000 debits a second | 11 s, for 12 MiB | 1.2 s |

The second client had no failure. The generator of the bulk load dropped 7 and 6,739 requests at its own backlog limit.
The second move first took 25 s: the lag counted as congestion, and the slow copy collected twice the effects. A copy now runs at least twice as fast as the writes to its slots.

**Tests.** `TestMoveEndsUnderBulkLoadOnItsSlots`, `TestMoveLimitsNoWriteThatItCanFollow`, `TestReleaseDependsOnlyOnTheEffectsOfItsSlots` and `TestWriteLimitDelaysOnlyItsClassInTheMovingSlots`.
