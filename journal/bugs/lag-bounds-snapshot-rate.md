# Under lag, a snapshot was copied at 0.8 MB/s

**Found by** the rerun of [a related bug](takeover-releases-while-writing-snapshot.md). A bare majority lagged by 300 ms, and one of its nodes needed a snapshot of 32 MiB. The lease came 59.5 s after the loss of the leader.

Each step of the copy did a fixed amount of work in an iteration of the event loop.

| Cause | Fix |
|---|---|
| The loop read 256 KiB from a peer | A lagging loop reads again, within the budget that its lag gives to bulk work |
| A disk job read or wrote 2 MiB, and the first chunk of an iteration got a job of its own | The receiver starts its job after the input of the iteration. After a job of 50 ms or more, the next grows to what fits in E/8, up to 12 MiB |
| The window grew by less than half in each round trip | Until the first commit its period is four times the shortest round trip, up to E/4, and a snapshot gets twice that window |

On processes the copy now takes 8.7 s instead of 40 s, and the lease comes after 28.1 s.

**Tests.** `TestLaggingLoopReadsAPeerRepeatedly`, and `TestLaggingMajorityCopiesItsSnapshotWithinTwoTimeouts` in the simulator, which needs 26.6 s without the fix.

**Cost.** With lag or a slow disk, a sender reads up to 24 MiB ahead of its window instead of 4 MiB.

## The snapshot was written only after the election

A node now begins it when the leader is silent, and the answers to its probes show that it could win only with a voter that needs a snapshot. `TestSnapshotForATakeoverIsWrittenDuringTheElection` fails without that.
**Cost:** a node that then loses the election, or gets a better majority, has written one snapshot too many.

These are the simulator's seconds from the loss of the leader until the lease:

| Data, MiB | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Before | 20.7 | 22.7 | 21.5 | 23.9 | 26.8 |
| Snapshot during the election | 19.8 | 20.9 | 21.5 | 22.4 | 23.8 |
| Also a window of 2 MiB after the first chunk (not kept) | 18.6 | 20.0 | 20.9 | 20.9 | 23.8 |
| Also a window of 12 MiB after the first chunk (not kept) | 18.6 | 19.4 | 19.1 | 20.3 | 21.4 |

On processes, the lease came after 24.9 and 27.3 s instead of 27.8 s, on two busy CPUs.
Neither window meets the limit with 32 MiB, and both would queue megabytes ahead of the heartbeats on a link whose rate is not known yet.

**Open.** If the leader is lost at the same moment, its promises and the election take 12 s, and the round trips of the first commit about 4 s. That leaves time only for a copy of about 2 MiB.
Only a lease before the first commit would meet the limit. That was rejected: a leader serves only after a majority has confirmed its state hash, which a node without the state cannot do, and L3 rests on that commit.
`TestKnownIssueSnapshotDelaysTheLeaseOfALaggingMajority` shows it.
