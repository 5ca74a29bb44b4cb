# Ten times peak on 256 shards

## Problem

With 1,280 nodes on one 32-vCPU machine, 1 to 4.5% of 4,000,000 reads/s timed out after 3 s. We suspected the admission by apply lag, or elections.

## Cause

The leaders' 16 CPUs are saturated, and the kernel shares them equally among 256 leaders. The busiest leader has 7% of the reads and needs more than an equal
share, so its queue grows without limit. Consecutive runs of 7 s on one cluster with 2 million keys, without an election; times in ms:

| Reads/s | Debits/s | Idle time of the leaders' CPUs | Read p99 | Of the median shard | Of the busiest shard | Timeouts; on the busiest shard |
|---|---|---|---|---|---|---|
| 400,000 | 25,000 | 9% | 1.81 | 1.1 | 1 | None |
| 1,200,000 | 75,000 | 3% | 10 | 4.5 | 221 | None |
| 2,000,000 | 125,000 | 1% | 39 | 5.6 | 243 | None |
| 4,000,000 | 250,000 | 1% | 3,015 | 22 | 3,145 | 542,205; all |
| 4,000,000 | 1 | 2% | 2.08 | 1.9 | 6 | None |
| 4,000,000 | 250,000 | 1% | 3,047 | 19 | 3,178 | 866,509; 788,430 |

From the second row on, the generator's 8 CPUs were never idle either. In a profile of the leaders' CPUs at ten times peak, system calls had 55% of the
samples, the Go scheduler 13%, `Replica.Process` 12% and the serving of reads 10%. Most of that is a cost of each leader and each packet, not of each request.

The first run on that machine, shortly after its boot, also had 44 elections at ten times peak. It kept no logs, and the nine later runs at that rate had none.

## Options

| Option | Result at ten times peak, two runs of 5 s |
|---|---|
| Unchanged | 632,391 and 824,729 timeouts |
| Twice the [coalescing period](wake-up-coalescing.md) | 634,602 and 407,456 |
| Four times the period | 345,749 and 540,694 |
| A scheduling weight that follows a leader's load | Not built: an unprivileged process cannot raise its priority again |

No option avoids the timeouts, so nothing was changed. On one machine, 64 shards carry this load.

The growing queue is in the clients and sockets, because a node stops reading at its limits. With 64 connections that sent `GET`s without waiting to a leader on one CPU for 18 s,
the leader stayed at 36 MiB (quorum reads: 71 to 73 MiB), and answered a new connection within 13 ms.

With 5 ms of lag on the leader for 20 s, the unanswered reads stayed between 8.3 and 9.2 million and the leader at 35 MiB (quorum reads: 81 to 84 MiB). No read failed, and a new connection got its
reply within 0.11 s. So the overload breaks no promise: only a sender that ignores backpressure has an unbounded queue.

## Peak with the machine service

In one run of 4 s, 256 shards had a read p99 of 12 ms and a write p99 of 45 ms, with a generator lag of 1.7 ms and a steal of 0.2. The servers used 19.6 of their 24 CPUs: the nodes 12.1, and the gateways 6.1.
With 100 debits/s for each shard, nearly every debit is an entry and a wake-up of its own.
The [cost of a node](node-cost.md) has later figures.

## 256 shards on 102 machines

Each machine had one vCPU and 12 or 13 nodes, with TLS and `fast`, behind tunnels in user space. That is the least that such a cluster can have: idle, it used 37% of each vCPU, of which the tunnel took 9, the nodes 9, the gateway 4 and the supervisor 3.
The load was 10,000 reads and 1,280 debits a second, and twice that in the first run. Each cell is one run. No answer was wrong.

| Command | At first | Calls start in steps | And the group keeps its connections |
|---|---|---|---|
| `init` | 26 s | 41 s | 23 s |
| `status`: idle; under load | 1.3 s; 2.3 s, with hundreds of nodes falsely down during plans | 1.4 s; 3.1 s | 1.1 s; 3.3 s |
| `user add` | 18 s, without the group's leader | The same | 6.7 s |
| `setting set` | Not within 30 s | The same | 14 s |
| `drain`, and `--undo` | No step in 4 minutes | No step in 2 minutes | 7.5 s, and 28 s |
| `restart` of two or three machines | No step | No step | All nodes in 41 s, but the plan did not end within 2 more minutes |
| `shard resize` by two or four | Refused | No step | **No step in 2 minutes** |
| Self-healing, after 30 s | | | **No plan within 70 s**, beside those two |

**Plans ended at 48 machines.** An admin port kept 48 connections open. Above that, each poll of a supervisor cost a node of the configuration group a TLS handshake, and so did each request of the reconciler. Those nodes now keep 1,024 more, for machines.

**Wrong guess:** the reconciler's own bursts. Each plan asked 816 nodes for their listen hosts, 512 at a time, with a timeout of 2 s. It now asks one of each machine, and starts 16 calls for each CPU at a time. That alone changed nothing.

**What still stands in the way** is that a plan asks every shard, from one machine: the end of a restart waits for all leaders, and a resize first searches for all of them at once. A supervisor stops its reconciler when its own node of the group misses one poll, and the next one begins again.
We saw such a restart in one stack dump, and infer the rest. Also, a leader must be 33 s old before its predecessor returns in a cluster of 1,000 nodes or more, for the sake of stock clients, which explains the time of `--undo`.
The end of a restart now asks only the shards that it has touched, which has not run at this size.

| Part | Size | Growth |
|---|---|---|
| Links between nodes | 8 for each node | Constant |
| Links between services | 40 for each machine | At most four for each node |
| Hints | None while idle. A million messages and 28 MB from the start through 282 elections | An election crosses all 10,220 links. A node sends at most 20 rounds a second, which adds half to a machine's packets |
| The document | 26 KB | Linear |
| `status --json` | 10 MB, and 3 s of CPU time, with a handshake for each node | Linear |
| A supervisor's poll | 29% of its time went into checking the machines' ports | Quadratic in the machines; it no longer parses an address for each pair |
