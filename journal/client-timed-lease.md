# The client times the lease too

## Problem

A cut-off leader whose clocks freeze unobservably keeps its lease forever. A client that only reads stays with it:
`TestFrozenLeaderServesNoStaleRead` read a limit of 100 after a debit had left 40. The default profile tolerated 7 s of
freeze, and the fast profile 50 ms.

## Options

| Option | Result |
|---|---|
| The probe is a quorum read | Not built. Replies are ordered, so each renewal would hold the reads behind it, for all of a 2 s replication pause |
| The client checks its timer at each reply, and retries | Not built. It needs a time on every request, and a second form of each read command |
| The server keeps each connection's pending probe | Not built. It is equivalent to the next, with state on both sides |
| `CLIENT LEASE ON\|OFF` sets the mode of the following reads, and is answered at once with the term, the next round and the confirmed round | **Chosen.** A probe travels in the same write as a read, and ordinary rounds confirm it |

The client's lease is 0.9 E / (1 + d): 8.96 s by default. With the leader's 2.94 s, less two probe intervals, it would have ended first and
shortened the replication pause that lease reads survive. Both leases must stand, so the margin for a freeze is needed only once. The 10% cover a client
clock that NTP slews.

Probes accompany reads only. Background probes would cost each idle client 57 requests a second on 64 shards, and ten times that with the fast profile
(calculated). The price: a connection gets quorum reads for its first 25 ms and two reads, and whenever its reads are more than about half a lease apart.

The router's leader probe also obeys the timer, or a frozen leader would keep passing it. So does a connection to a follower, which may be elected.

The fast profile writes the new `read_mode = "client-lease"`. Deriving that from a small `max_clock_pause` would have changed the meaning of existing files.

## Checks

The simulator runs the timer in 15% of the seeds, with freezes of 2 E and a client clock that is 10% slow. Three planted defects gave a stale read within
184 seeds: an earlier round confirms a probe, the duration has no drift margin, and the server ignores `OFF`.

`leasekv chaos unbounded-freeze --driver client` on 2 x 5 nodes passes with the fast profile. With the default profile its probes, which keep no timer, still
read stale values. The same record without them is linearizable (2,282 sampled reads, 365,249 other answers).

`leasekv chaos availability --profile fast --shards 8 --trials 5`: no read or debit missed 2 s when a machine was killed, paused or cut off. The longest
read gap was 53 ms, and the leaders had moved after at most 1.14 s.

## Cost

Alternating 6 s runs of the bench with and without the timer, on 4 x 3 nodes. The host had a load average above 70, so only a large cost would show.

| Driver, reads a second, runs | p50 with | p50 without | p99 with | p99 without |
|---|---|---|---|---|
| loop, 100,000, 4 | 192-214 µs | 186-218 µs | 2.3-5.5 ms | 4.3-5.8 ms |
| client, 100,000, 4 | 420-568 µs | 412-488 µs | 4.7-6.3 ms | 4.2-5.0 ms |
| client, 25,000, 8 | 392-768 µs, median 414 | 380-736 µs, median 416 | 4.9-13.6 ms, median 5.6 | 3.8-10.4 ms, median 5.0 |
