# Client: reading from a replica, and timeouts that tolerate a slow node

## Problem

A dead or paused leader left its shard unreadable for the 10 s of an election, although a replica can answer through a majority
query. And a leader whose loop lagged by 1 s answered nothing: every connection and probe was closed after 0.9 s.

## Hedging

| Option | Why not |
|---|---|
| Send every read twice | Doubles the load |
| A timer for each read, then a copy | Every read of an outage waits for the timer. A fifth of the reads for 10 s is 3% of a minute, so the p99 would be that delay |
| Detect only silence | A leader with 150 ms of link delay sends replies continuously |
| Switch the shard's reads to one replica, and copy only those in flight | Chosen |

- **Detection** counts checks, 10 ms apart, so a read costs no clock reading and a pause of the client counts once. A read is
  overdue after 20 to 30 ms. A failed connection needs no wait.
- **The replica** is chosen by rendezvous hashing, so that clients agree without coordination even if their slot maps omit different
  nodes. One is dialed first, and a second one check later. It gets reads only after it has answered a probe.
- **The probe** is `EXISTS` and `INFO replication`. An answer no longer proves leadership, so `raft_role` does. Without that field the
  server is Redis or Valkey, whose replicas answer `READONLY` reads with stale values; they get none.
- **The budget** for copies is a tenth of the answered reads plus 20 a second, and decays within about a second. A fixed bucket would
  let a thousand small clients double their load together. With the budget alone, a burst after an idle time would stay with a paused
  leader, so copies are free once a connection has been silent for 200 ms.
- **The return** takes two timely probes of the leader, doubling up to 128 if it is overdue again within a second.
- **`SCAN`** has its own connection to the leader, because its cursor restarts on another node.

## Wrong guess: a false suspicion is cheap

The first version lengthened the check interval only when the replicas were slow too. Then 64 x 5 nodes ran at peak on a machine with a
load average of up to 320, where the generator got about one core. Every leader looked overdue, and the read p99 was worse than
without hedging in 9 of 10 alternating pairs. The interval now also grows when the client's own timer is late.

| 2,000,000 reads, 4 alternating runs | Copies and retries | Read p99 |
|---|---|---|
| No hedging | 0-288 | 172, 256, 406, 918 ms |
| Interval follows the replicas | 14,000-33,000 | 223, 909, 1,080, 1,180 ms |
| It also follows the client's timer | 660-9,000 | 101, 166, 967, 1,280 ms |

The p99 mostly follows the CPU time that the generator got. With 16 x 5 nodes confined to 3 CPUs, the first version copied 0.2-0.3% of the
reads, and the p99 was 17-28 ms against 19-29 ms without hedging.

A test on the simulated clock found another defect: when the paused leader's connection timed out, its back-off also delayed the reads on the replica.

## Timeouts

Longer or doubling timeouts for dials and probes would delay recovery after a partition, because TCP's own back-off then decides when a
connection works again. A timeout now closes nothing. It starts a second connection, and the first is closed only if the second
answers sooner. The oldest unanswered probe of each node stays open beside the fresh ones. If only the requests are slow and probes are
fast, that would repeat for ever, so each such close doubles the pipeline's timeout.

One shard of three released nodes, which answer no read on a follower, with TLS, 1 s of loop lag on the leader and a read timeout of 6 s:

| Driver | Failed reads of about 7,000, before | After |
|---|---|---|
| Go client | 4,989 | 0 |
| Event loop | 5,208 | 0 |

The median read then took 2.2-2.7 s, because a connection that was silent for 200 ms got no further requests. That rule now applies only to
writes, where it avoids unknown outcomes.
