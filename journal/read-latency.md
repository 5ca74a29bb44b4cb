# The read p99 at peak

## Problem

With [sequencing](sequencing.md), plain clients at any gateway had a read p99 of 2.6 to 2.9 ms against a limit of 2 ms, and the Go client 1.5 ms against a target of 1 ms.

## Method

64 x 5 processes on 32 vCPUs, 2 million keys, every answer checked. A temporary build kept histograms and switches in shared memory, so one cluster ran many variants.
Each figure is one run of 3 s, with a steal of at most 0.5 vCPUs and a generator lag of at most 0.5 ms unless stated. Hosts differ: the same gateway loop took 260 to 370 us for an iteration. So only the figures of one row compare.

## Where the time goes

Plain clients had 1.07 ms without writes and 1.65 ms with them, and the Go client 0.63 and 1.33 ms. About 7% of the reads meet a pending key or the table's lock, and a plain connection's later replies wait behind them.

| Stage, in us | Mean | p99 |
|---|---|---|
| An iteration of a loop with plain clients. A read takes about three | 320 | 580 |
| From the announcement of a commit to its confirmation, with a service tick of 200 us | 460 | 820 |
| The same without that tick | 150 | 350 |
| From the confirmation until the leader runs | 80 | 320 |
| From the confirmation until it has published | 140 | 410 |

## Options

| Change | Result, as read p99 in ms | Verdict |
|---|---|---|
| Poll again before each link stage | The mean time to a read's answer fell from 501 to 392 us | Kept |
| Spread the timeout checks of 64 shards over 32 iterations | No gain above the noise. At once, they take longer than two ticks | Kept |
| No tick in the service | Go client: from 1.33 to 1.22, for 1 core | [Kept unless CPUs are scarce](service-pacing.md) |
| Pin the service's loop | Plain: the confirmation's p99 fell from 900 to 490 us, and the read p99 from 2.24 to 2.14. The Go client on a host without steal showed no difference | Kept |
| The same on the followers' CPUs | Go client: from 1.02 to 1.18, and the debit p99 from 3.8 to 12. Quorum reads: from 1.3 to 12 | No loop is pinned there now |
| The service takes the third worker's CPU for good, and that worker is not pinned | Ten times peak: 19, against 5.4 to 7.3 on another host before | The service now leaves that CPU while the worker is busy. The gain of that is not measured |
| Try held reads again before the replies leave | Plain: the mean wait of a read fell from 35 to 20 us, and the p50 by 0.08, in two pairs with a steal of 0.3 to 0.9 | Kept |
| A gateway tick of 100 us instead of 200 | Go client: from 1.02 to 0.90, for 0.6 cores. Quorum reads: from 1.31 to 1.15. Plain: none, because that loop never sleeps | Kept. No tick gave 0.87 |
| Scheduler slices of 100 us for leaders | Plain: a leader's wake-up had a p99 of 270 to 410 us instead of 450, but the read p99 stayed, because loops wait instead | Not kept |
| Leaders keep off the CPUs of the first loops | Plain: 2.14 and 2.34 against 2.14. At the nodes: from 1.15 to 1.70 | Not kept |
| Read with `MSG_PEEK`, and discard after the reply, which saves bare ACKs | Plain: the same iteration time and cores | Removed; 0a58303b holds it |
| A separate loop for incoming links | Plain: from 2.00 to 1.97, for 2.5 cores. Ten times peak: 29 to 69, against 5.4 on another host | Removed; 64881805 holds it |
| The supervisor reserves the CPUs of busy loops | Plain: from 1.97 to 1.65 in the best run, but 6.2 and 12 in others, and often a p99.9 of 10 to 36. At 200,000 debits/s followers starved, and the debit p99 exceeded 600 | Removed; d2f85af7 holds it |
| Yield before the Go runtime preempts a pinned loop | No gain. The goroutine changed threads at a quarter of the yields | Not kept |
| Spin for 60 us until the links' replies arrive | No gain | Not kept |
| Raw waits in nodes from 200 wake-ups a second | Wake-ups 17 us faster, for 0.6 cores | Not kept |
| On 8 CPUs: short scheduler slices for gateways and leaders | From 3.3 to 17 | Not kept |

**Wrong guess: the client loop's length sets the p99.** Moving the incoming links away shortened an iteration from 320 to 260 us, but left no leader CPU without a pinned loop. The p99 of a leader's wake-up rose from 320 to 490-820 us, which undid the gain.

**Wrong guess: reserved CPUs are free on a large host.** The planner sized the followers' share from their CPUs' busy time, which saturates, so it never gave them more. Each new plan also migrated the threads of 320 processes.

**Rejected by reasoning: serve the old value until the apply.** Followers would hide a commit for some milliseconds, and the leader would not hold reads for that long. A remote reader could time that on its own clock.
A gateway's reads of its own leaders could not, unless the delay exceeded `max_clock_pause`, which would lengthen every failover. They are a fifth of a plain connection's reads, so its p99 would remain.

## Recovery from a stall at ten times peak

With a steal of 2 to 3, three of three runs at ten times peak collapsed: reads left the links for the nodes, and stayed there. Leaders then took 11 to 13 cores and left the gateways 4 to 6, so probes were late.
A router now returns to a slow gateway while its reads queue for the node. Three busy processes on each CPU for 1.5 s reproduced the stall; a read failed after 4 s.

| Variant | Failed reads of 32 million, in two clusters |
|---|---|
| Before | 1.9 million; 780,000 |
| Return to a slow gateway (chosen) | 1.1 million; 98,000 |
| Nodes at nice 5 instead | 135,000 in the second. Not kept, because nodes would also yield to every other program |

The remaining failures presumably belong to reads that were already queued for a node: those stay there, and drain for 2 to 6 s after new reads have returned to the link. Moving them to the link was not built.

## The limit

A loop with plain clients is always busy, because each iteration sends to every client and link. Its profile:

| Part | Share |
|---|---|
| `sendto`, which on loopback includes the receiver's TCP | 49% |
| Of that, waking the receiver's vCPU | 12% |
| Other system calls, mostly `recvfrom` | 19% |
| Go code, with no function above 1% | 32% |

| Load | Read p99, ms | Target | Cause of a miss |
|---|---|---|---|
| Plain clients | 1.62 with iterations of 294 us; 2.14 on a host with 376 us and a steal of 0.3 | 1.5, at most 2 | A read takes three iterations, and two more behind a pending key. Five such loops and five services take 9.5 of the 14 cores |
| The same with TLS | 2.75 with iterations of 477 us | 1.5 | Encryption lengthens an iteration by a quarter. A separate loop for links had 2.0 on the faster host, and may pay here |
| Go client | 0.90 and 0.98, on 12.5 cores | 1, on 8 cores | Reads alone take 3.5 cores. Debits take the rest, mostly for wake-ups of services and leaders |
| At the nodes | 0.91 and 1.15 | 1.5 | |
| Quorum reads | 1.15 and 1.31 | 2 | |
| Ten times peak | 5.4 to 19 | 2 | With 18.5 of 24 CPUs busy, a confirmation has a p99 of 2.5 to 4.7 ms, and the leader's apply 1.8 ms. Hot keys are nearly always pending |
| All servers on 8 CPUs | 3.3 and 4.4 | 2 | With 7.1 to 7.4 cores busy, those p99s are 2.0 to 2.3 and 1.4 ms |

A steal of 1 vCPU raised the p99 of plain clients to about 2.8 ms, and one of 2 to about 3.8 ms. The generator's own lag was then 0.7 to 1 ms.
