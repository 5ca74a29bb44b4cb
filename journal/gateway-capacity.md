# The capacity of the gateways

## Problem

After [the new scheduling](gateway-scheduling.md), four times peak had a read p99 of 0.55 s, and 16,000 TLS connections were served worse than by 0.5.0.

## Method

64 x 5 processes ran on 32 vCPUs (AMD EPYC) with 2 million keys, and every answer was checked. A temporary build changed switches and CPU sets during one load, for about 2 s each.
Latencies are the median p50/p99 of its half seconds, in ms. Only the figures of one table compare. Steal was at most 0.3 unless stated. Three of five hosts withheld 2 to 14 vCPUs, and gave only profiles.

## Four times peak

**Wrong guess: the window of 256 reads is the limit.** With 4,096, the p99 stayed at 0.1 to 1.9 s on two hosts with steal, even with a CPU for each loop. Some loops were saturated while a third of the loops' time was idle:

- A connection with a full queue could not move, so exactly those that were behind stayed.
- A loop moved one random connection in 50 ms, and one in a second once its target was 60% busy. It had to move about 13.
- New links went to the first loop, however busy.

A loop now divides its connections by their request counts in one step, with their queues' kept input and their write streams. That gave 1.8/10, against a p99 of 550. A window of 4,096 then gave 1.7/8.2, within the noise, so the window stays: it bounds what a node sends after a client turns to large values.

**Wrong guess: spreading sooner costs nothing.** The backlog of a cold start now spread the connections at peak too, and they returned only while two loads summed to under 0.6. Loads are not additive, so connections kept moving, and the p99 at peak was 6. The [mixed-up CPUs](#pinned-goroutines) of that run may have added to it.
They now return together when the request rates, which are additive, sum to under 200,000.

## 16,000 TLS connections

A request cost about as much as in 0.5.0, 31 us. The placement was the cause. With 22 CPUs, 14 loops were pinned to the CPUs to which all leaders were confined, while those of the followers were half idle. The busiest CPU then set the rate.

| 22 CPUs, after a second at a quarter of the load | FIFO pools | LIFO pools |
|---|---|---|
| As before, without prefetching | 19/96 | |
| As before | 7.8/63 | |
| **Loops unpinned, leaders on all CPUs** (chosen) | 2.2/46 | 24/242, as the first of its load |
| The same with huge pages for the Go heap | 1.7/31 | |
| 15 loops pinned, leaders on all CPUs | 2.9/147 | 3.6/63 |
| 15 loops pinned, nodes on the other seven, services anywhere | 2.1/35 | 2.5/34 |
| 15 loops alone on their CPUs, services on two, nodes on five | Collapse | 1.0/14 |
| 15 loops alone, all else on seven | Collapse | 1.2/11 |

**The collapse sustains itself.** A service that waits 100 ms for a CPU loses its grants. The nodes then sync and send for themselves, 300 of them wait for a CPU, and the service hardly runs. Reserved CPUs are therefore released when nodes answer many requests themselves.
A gateway has no priority over its nodes, and without privileges they could only get a lower one than every other program.

**Prefetching.** A request touches about 50 cache lines of its connection, half of them the keys of crypto/tls, through a chain of pointers. The loop now prefetches those of the next connection.
With 3,200 connections on a busy host, user time fell from 0.79 to 0.59 of the system time, which is 11% of the whole, and in the generator by 13%. Huge pages alone gained 7%, and 1 to 5% more after that. They were not kept, because Go offers no way to ask for them; `transparent_hugepage=always` should give the same.
Sealing records without crypto/tls was rejected without being built. It would save under a tenth, and make key updates and alerts our code.

## Pinned goroutines

The runtime preempts a goroutine after 10 ms. One that is locked to its thread then sleeps until a second thread has run. A pinned loop now yields every 7 ms, unlocked, and takes its CPU along in the one yield of 500 that changes its thread.

**Wrong guess: that wait explains the loops' idle time and the p99.** With the yields, the signal outside the tasks' lock and prefetching together, no load at peak gained more than equal runs differ by.
They matter when the other CPUs are saturated: in the collapse above, an iteration had a p99 of 0.5 to 0.9 ms instead of 7 to 42, on another host. The first version swapped the two threads' CPUs, which mixed them up when two loops moved at once, and spoiled a run.

An idle loop's wait also made the runtime's monitor thread wake 50 times, which was 73% of an idle gateway's CPU time. It now releases its processor at once. With the Go client, the gateways' threads were scheduled 60,000 times a second instead of 72,000.

## 6,000 connections

| The nine CPUs that 15 loops leave | Read | Debit |
|---|---|---|
| Shared by all, three times | 0.54/2.6, 0.54/3.4, 0.60/3.0 | 4.6/12 to 14 |
| Followers on three | 0.59/2.2 | 4.8/9.5, with 28 followers waiting |
| **Services on three** (chosen) | 0.55/2.2 | 4.5/9.9 |
| Services on any of the 24 | 0.90/4.5 | 5.5/11 |
| Nothing pinned | 0.96/5.6 | 6.0/13 |

## Replies without the leader

A build that let reads ignore unapplied commits, and so could be wrong, bounds what any overlay in the service could gain for reads.

| Load | As built | Without any wait |
|---|---|---|
| Go client | 0.26/0.78, 0.29/1.09 | 0.25/0.63 |
| Pipelining, with a steal of 1 | 1.06/3.1 | 1.17/3.1 |
| Four times peak | 1.8/6.1, 1.8/7.0 | 1.4/8.6 |

A real overlay would still wait for the confirmation, which is half of that wait. It would meet no target that is missed now, and would have to share the request IDs, part of which are on disk. Neither it nor an early execution by the leader was built.

## Result

[The manual](../docs/results.md#main-load) has all rows. These are three runs each, with 5 million keys and LIFO pools, from a cold start.

| 16,000 connections with TLS | Read p50 | Read p99 | Debit p99 | Cores |
|---|---|---|---|---|
| 0.5.0 | 72, 6.1, 2.8 | 975, 88, 48 | 983, 110, 68 | 20.9 |
| Now, on the same host | 6.5, 2.3, 1.6 | 385, 78, 35 | 373, 68, 33 | 19.0 |
| A bare proxy without nodes, on 15 CPUs of another host, with 17 for its generator and all connections in use | 1.0, 0.8, 0.8 | 19, 24, 27 | 13, 12, 13 | 14.5 |

**Commit timestamps cost nothing measurable.** A build whose leaders never set the clock ran the Go client's peak on the same host. In the two runs of each with a steal below 0.6, it had read p99s of 1.30 and 1.54 against 1.23 and 1.44, debit p99s of 3.7 and 4.0 against 3.5 and 3.7, and 12.5 cores as well.
On a host without steal it had 0.71, 0.82 and 1.44, so a steal of 0.3 costs this row about 0.5 ms.

The first run of `large-writes` on a new cluster had a debit p50 of 3.6 s, and 15,489 requests failed. The next two had none. That is not traced.

## Where the time goes

A cell has the cores that ran, and after the slash the threads that on average waited for a CPU.

| | Go client | Pipelining | Four times peak | 6,000 connections | 16,000 with TLS |
|---|---|---|---|---|---|
| Read p50/p99 | 0.26/0.78 | 1.1/2.5 | 1.8/6.1 | 0.55/2.2 | 2.2/46 |
| [Least time](gateway-scheduling.md#where-the-time-goes) | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 |
| A loop's iteration, p50/p99 | 0.04/0.24 | 0.40/0.79 | 0.20/1.1 | 0.12/0.47 | 0.56/2.2 |
| Loops inside iterations, and their number | 2.1 of 5 | 4.1 of 5 | 12.0 of 15 | 13.5 of 15 | 13.5 of 15 |
| Services inside iterations | 3.1 | 2.6 | 1.8 | 1.9 | 1.8 |
| Gateway processes | 7.3/0.8 | 9.3/0.7 | 13.7/3.8 | 17.0/1.3 | 15.3/2.6 |
| Leaders | 2.4/2.0 | 2.3/2.3 | 2.4/4.2 | 2.0/4.9 | 1.8/3.5 |
| Followers | 1.2/0.9 | 1.5/3.2 | 2.6/4.8 | 1.5/4.5 | 1.5/4.1 |
| A loop's sends, receives and TLS, in % | | 37, 17, 0 | | | 40, 11, 12 |

- **Pipelining.** A read takes three iterations, and over half of one is system calls, whose number follows the sockets. A second loop gave 0.69 instead of 1.06 at the median, for five more cores, and no lower p99 on that host.
- **Four times peak and 6,000 connections.** The host is over 75% busy. Services then batch for up to 0.6 ms in each of a debit's six iterations, and four leaders wait for a CPU.
- **16,000 with TLS.** Servers and generator together need about 30 of the 32 vCPUs, so any stall leaves a backlog that drains for tens of milliseconds.
- **A debit** costs 125 us in services, 95 in its leader and 50 in followers. A third of a service's time is waking other threads, and a leader wakes once for each debit, on cold caches.
  Services spend idle CPUs on latency, which is why peak takes more cores than in 0.5.0. Under scarcity the same debits take 1.8 cores of services instead of 3.1.
