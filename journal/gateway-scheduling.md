# Scheduling in the gateway

## Problem

Release 0.5.0 missed the read p99 of 2 ms for plain clients, and collapsed in overload. Links shared one epoll queue with thousands of clients, their delay counted as a failure, and the requests then moved to the nodes, which took the gateways' CPUs.

## Method

`benchmarks/targets.py` ran 64 x 5 processes on 24 of 32 vCPUs (AMD EPYC), with 2 million keys and every answer checked. A temporary build had switches in shared memory, so one cluster ran the variants alternately, for 3 to 5 s each.
Latencies are p50/p99 in ms. Hosts differed, and steal rose with the CPUs in use, so only the figures of one row compare. Runs with a steal above 1.5 are omitted unless stated.

## Design

| Part | Reason |
|---|---|
| Incoming links, and outgoing links with the connections to nodes, each have an epoll set, which every iteration polls | They wait for no client, and input that arrives during an iteration is handled in it. This replaces the [second poll](read-latency.md#options) |
| Those sets are also polled before timers, after a millisecond without a poll | Otherwise a timer takes an unread reply for silence |
| All input is parsed, but an iteration starts the reads of only 40 connections | Receiving is a tenth of a request's cost and sending over half. The backlog thus forms where debits can pass it |
| That budget, and the events of one wait, grow with the lag of the last iteration | With 128 events and a lag of 300 ms, a loop served 430 requests a second. A threshold of lag was rejected: a backlog of 3,000 clients exceeds it by itself, and would keep the limit off |
| The service queues 1 MiB of writes for a shard, and a deep pipeline of payments stays on the write channel | Both overflowed to the nodes. At twelve times peak, 1% of the debits were sequenced before, and 91% afterwards |

`TRYAGAIN` for a full sequencing window was rejected without being built. It ends the order of a channel, whose later writes would all go to the node.

## CPUs

A loop without a tick fills its CPU at any of these loads. Leaders that the kernel wakes there wait for it, and the reads of hot keys wait for the leaders.

| Change | Load | Result | Verdict |
|---|---|---|---|
| Three loops instead of four, and links spread over them | 6,000 connections | Read p99 7.7 and 7.7; then 4.3, 5.8, 6.5 and 7.2 on other hosts | Kept. The first loop had all twelve incoming links |
| Leaders and the gateway's other threads leave the CPUs of busy loops | The same | From 4.3, 6.5 and 5.8 to 2.3, 4.2 and 2.4 | Kept |
| | 125,000 debits/s | From 8.8 and 14 to 35 and 248 | So it ends at 2,500 writes a second for each CPU |
| | Ten times peak on links | From 5.1 to 2,032 | The same |
| A tick of 100 us on a reserved CPU, however busy the host is | 6,000 connections | Read p50 from 0.82 to 0.55 and from 0.84 to 0.62, the same p99, 1.8 cores more. The service's tick was fixed at 150 us too | Kept, and then: |
| No tick there | Go client | From 0.33/1.09 to 0.30/0.98, on the same cores. A second pair had unequal steal | Kept |
| Loops and services poll instead of sleeping | Go client | From 0.30/0.78 to 0.18/0.56, for 3.5 cores; with a steal of 0.5 or more, no gain | Not kept |
| Two loops for each machine | Pipelining | From 1.1/2.4 to 0.7/1.9 to 3.3, for 3 cores | Not kept |
| A loop only for incoming links | Pipelining; 6,000 connections | p50 0.75, and no lower p99; the other two loops saturate | Not kept |
| Two loops for each machine | 6,000 connections | Saturated at 421,000 requests/s | So a machine has three for five CPUs, not one for two |
| Scheduler slices of 100 us for leaders and services | Pipelining | p99 from 2.5 and 3.5 to 4.6 and 11, and a collapse at four times peak | Not kept |
| Followers on three CPUs, and leaders on six | 6,000 connections | 2.6 in the one run without steal. On average 28 followers waited for a CPU | Not kept |

**Wrong guess: admission leaves the balancer alone.** It bounds the iterations, so the balancer no longer saw an overload, and one loop of each machine took twelve times peak. Reads that wait now count as load.

**Wrong guess: a lower threshold only spreads the load sooner.** With 700 us instead of 1 ms, connections moved away and back 56 to 211 times in a run. Each move stops its connection, and a moved link loses its write channels. The read p99 at peak rose from 2.0 to between 2.2 and 3.5.

## Result

Three alternating rounds on one host. The first round of the new version had a steal of 3 to 4, and is in parentheses; the others had at most 0.4, and a generator lag of at most 0.8 ms unless stated.

| Load | Read p99, 0.5.0 | Now | Target | Debit p99, 0.5.0 | Now | Target | Cores |
|---|---|---|---|---|---|---|---|
| Go client | 1.70, 1.28, 1.30 | (3.7), 0.91, 0.74 | 0.8 | 5.7, 4.4, 4.5 | (9.0), 3.0, 3.0 | 3 | 9.4 to 12.2 |
| Pipelining | 2.62, 2.14, 2.14 | (5.0), 1.66, 1.70 | 1 | 6.9, 5.6, 5.4 | (13), 3.6, 6.3 | 4 | 11.8 to 13.9 |
| The same with TLS, one run on 22 CPUs | 3.39 | 2.75 | 1 | 8.1 | 4.7 | 4 | 12.8 to 14.4 |
| A third on one slot | 3.07, 2.62, 2.69 | (6.1), 1.87, 1.74 | 2 | 8.8, 7.3, 7.0 | (19), 4.4, 3.7 | 10 | 11.9 to 13.6 |
| 6,000 connections | 9.6, 6.9, 5.7 | (31), 10 with a lag of 9.5, 2.34 | 2 | 20, 16, 15 | (50), 14, 15 | 6 | 20.4 to 21.3 |
| 125,000 debits/s | 9.5, 5.1, 4.7 | (7.5), 2.85, 2.94 | 2 | 26, 13, 12 | (18), 8.2, 9.1 | 10 | 17.3 to 17.2 |

Higher loads had one run each, with a steal of 0.9 to 4.6 for the new version and 0.1 for 0.5.0.

- **Four times peak** is answered, but with a read p99 of 500 to 570 ms, where 0.5.0 had 560 to 1,150. Some connections stay behind. With a window of 1,024 reads instead of 256, the p99 fell to 135 ms within the run, so the window is one limit. It also bounds the memory of large replies, and was not changed. A larger admission budget made it worse.
- **At ten times peak,** pipelining clients get 2.0 to 2.3 million replies a second from the third second on, against 1.4 to 1.6 million without admission and with 0.5.0. Debits had a p99 of 51 to 73 ms, and 94% stayed sequenced, against 68%.
- **16,000 connections with TLS** were not served at peak on 22 CPUs, without steal. The first run had a generator lag of 690 ms, as 0.5.0 had one of 400 ms at a read p50 of 3.9 ms. The second answered 278,000 requests a second, and 5,457 failed.
  One gateway's third loop had no CPU of its own there, and shared eight with all nodes. Nothing is reserved in that case now. That cause is a guess, and the change is not measured. Paced handshakes, which also delay new links, are the other suspect.
- **Ten times peak on links** had a p99 of 6 to 23 ms, and of 5.1 ms without steal in an earlier run.

## Where the time goes

At peak, from `perf` and each thread's `schedstat`. A cell has the cores that ran, and after the slash the threads that on average waited for a CPU.

| | Go client | Pipelining | 6,000 connections |
|---|---|---|---|
| Read p50/p99 | 0.33/1.1 | 1.0/2.0 | 0.84/2.4 |
| Least time, counted below | 0.1 | 0.2 | 0.2 |
| Loops | 2.6/0.1 | 4.9/0.0 | 13.0/0.0 |
| Services | 3.7/0.0 | 3.5/0.3 | 1.7/0.9 |
| Their disk threads and the Go runtime | 0.8/0.8 | 0.9/0.9 | 0.3/0.6 |
| Leaders | 1.6/1.7 | 1.9/1.4 | 3.1/4.9 with the followers |
| Followers | 1.2/0.8 | 1.2/0.9 | |
| A loop's sends, receives and Go code, in % | | 44, 16, 35 | 53, 10, 29 |

The least time is a send, a wake-up and a receive for each message, estimated at 50 us together on these virtual machines: two messages for the Go client, and four otherwise.

- **The typical read** of a pipelining client takes three iterations of 350 us. An iteration makes 24 sends whatever the rate, so it is the loop that computes, and the read that waits.
- **The slowest 1%** are reads of a key with an unapplied commit, and those behind them. They wait for the confirmation and for a leader, whose wake-up waits 55 us for a CPU on average, and 140 us beside followers.
- **A debit** takes 1.6 ms through the Go client. It costs 140 us in services, 35 in their disk threads, 65 to 95 in its leader and 50 in followers: more than in 0.5.0, because services now batch only when CPUs are scarce. They then take 65 us.
  A service spends 36% of its time sending to the other four, and 15% on waking leaders and its disk thread, since each wake-up of an idle vCPU exits to the hypervisor. A leader spends 21% on the apply and 28% on sleeping and waking. No function of ours has 2% of any process.

The sends alone take 7 cores with 6,000 connections, and three loops a machine leave nine CPUs to 320 nodes and five services. Replies and reads that need no leader would remove the tail's cause. That takes an overlay of the table, the request IDs and the holds in the service, and was not built.

## All loops lag by 300 ms

Eight shards on a busy host had 1,000 reads and 1,000 debits a second on 15,000 connections. From 7 s after the start of the lag, debits took 3.8/4.6 s with 0.5.0, and take 3.4/4.0 s now. **The deadline of 2 s is missed.**
A lagging loop sends 300 ms after it has read, and input waits up to 300 ms for that read.

| Path | Delays of 300 ms | Further waits of up to 300 ms | Least time |
|---|---|---|---|
| Through the nodes, as now | 7: the gateway, the leader three times, and a follower to store, to acknowledge and to confirm | 7 | 2.1 s |
| The same if only nodes lag, with grants | 5: four messages, and the reply | 2 | 1.5 s; 1.8/2.7 s measured |
| Sequenced, if only nodes lag | 4: the messages | 1 | 1.2 s |
| Sequenced, if services lag too | Those 4, and six iterations of services | 10 | Above 2 s |

The gateway's second delay, of the reply, is gone, because it now reads the nodes directly before it writes to the clients. The rest is the commit and its confirmation, on which [leaderless reads](leaderless-reads.md) rely.

Sequencing would meet the deadline if only nodes lag, but does not run then. A trial lifted the permit's limit on round trips, the channel's timeout and the limit of four entries, and gained nothing: a permit lasts until log time would stop, which was 250 ms, and the leader renews it every 300 ms.
Writes would have to wait for the renewal. The first seconds would still miss, because senders must take a silence of 100 ms for a paused leader.

## All changes together

With every other change of this release, commit timestamps included, against a0636d5d: three alternating runs with 5 million keys, as median (range) in ms. Steal was at most 0.2.

| Row | Read p99, 0.5.0 | Now | Debit p99, 0.5.0 | Now | Cores |
|---|---|---|---|---|---|
| `client` | 1.39 (1.38-1.44) | 0.86 (0.74-0.86) | 5.2 (4.9-5.4) | 2.8 (2.6-3.0) | 10.4, 12.7 |
| `pipelined` | 2.43 (2.37-2.53) | 2.03 (1.89-2.05) | 6.5 (6.2-7.0) | 4.1 (3.8-4.4) | 12.8, 14.6 |
| `pools-fifo` | 8.7 (6.3-9.9) | 3.2 (2.2-5.0) | 21 (14-24) | 14 (12-15) | 20.8, 21.5 |

**16,000 connections with TLS are served worse than by 0.5.0.** Both saturate, and the generator lags by up to a second, so the p99s say little.

| Servers' CPUs | Build | Answered, thousands a second | Read p50 | Failed | Gateways' cores |
|---|---|---|---|---|---|
| 20 | 0.5.0 | 446 to 495, with the warm-up's backlog | 532 to 999 | 2,476 to 11,652 | 15.1 |
| 20 | Now | 377 to 424 | 532 to 877 | 1,584 to 21,324 | 14.2 |
| 22 | 0.5.0 | 430 to 441 | 14, 15, 57 | None | 16.6 |
| 22 | Now | 417 to 425 | 5, 139, 141 | 0 to 308 | 14.6 |
| 21 | Now | 393 to 420 | 688 to 860 | 174 to 29,077 | 14.3 |
| 21 | Four loops instead of three | 396 to 427 | 32, 123, 508 | 2,877 to 141,435 | 14.8 |

The gateways use one to two cores less than those of 0.5.0, with CPUs left idle. We guessed that three loops were too few, but a fourth added only half a core in all, and was not kept. The next suspect is the placement that reserves CPUs for the loops.
