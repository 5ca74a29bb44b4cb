# Fallbacks in an overload, and on a slow network

## Problem

A router took a late link for a failed one. It left after 20 to 30 ms without a reply for its own shard, after 100 to 200 ms for one read, and whenever the link was full.
In an overload, that moved up to 72% of the reads to the nodes, which cost more and took the gateways' CPUs. On separate machines, the read p99 was four to seven times the network's, for an unknown cause.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| When a link has failed | When no shard gets a reply on it | Never: a paused gateway must be left as quickly as before |
| A full link | Reads wait in the router, and leave half of the buffer to writes | Refusing them: an error costs as much as an answer |
| Late and busy reads | 1% of the answered reads may go to the node | None: a read that the gateway has lost would wait for the retry timeout |
| The check interval | The median of a link's longest round trips in eight periods of 50 ms, but at most the median of all links, and 50 ms | The link's own round trip: a lagging machine would justify itself. Mean and variance as in TCP: at 80,000 samples a second they forget the tail at once |
| The timeout of a write channel | Time without any result, at least twice the slowest recent write. A timeout doubles the next | The age of the oldest write, which only measures the queue |
| The permit | Up to the round trip that the leader's admission accepts, 187 ms by default | 10 ms, which only protected the senders' fixed timeout |

## The cause on a slow network

10 x 5 nodes with `fast` ran in a network namespace, behind a TUN device that delayed each packet by 5.5 ms. Each machine's queue also stalled for 10 ms on average, about every 100 ms.
The Go client sent 20,000 reads and 1,250 debits a second. A build that logged each fallback showed three fixed thresholds, in one run of 9 s for each row, on a busy host:

| Build | Links left | Reads that skipped their link | Reads declined | Moves to a replica | Debits sequenced |
|---|---|---|---|---|---|
| a0636d5d | 131 | 7,842 | 584 | 9 | None |
| Measured intervals and permits | 0 | 415 | 2,167 | 6 | 98% |
| Also a measured stall timeout | 0 | 0 | 159 | 0 | 97% |

Each fallback adds one or two round trips to a read that is already late, so they all land in the tail.
The third threshold was the 15 ms for which a gateway waits for a leader that publishes nothing. On such a network, a healthy leader publishes nothing while a commit is confirmed.

Three alternating runs of 10 s on a quiet host, in ms:

| Build | Read p50 | Read p99 | Debit p50 | Debit p99 |
|---|---|---|---|---|
| a0636d5d | 12.9 | 58, 55, 53 | 39 | 75, 73, 70 |
| d2adf609 | 12.8 | 44, 43, 42 | 40 | 77, 77, 76 |

That explains a factor of 1.3. The factor of four to seven was not reproduced, so it may have a further cause, such as the CPUs that the real tunnels shared. Sequencing costs such a network 4 ms at the debit p99.

## Leaving a paused process

The same load on loopback, with a pause of 600 ms. Cells give the slowest request of three runs, in ms.

| Paused | Read, a0636d5d | Read, d2adf609 | Debit, a0636d5d | Debit, d2adf609 |
|---|---|---|---|---|
| A gateway | 24, 28, 61 | 46, 31, 22 | 190, 197, 124 | 129, 182, 191 |
| A machine | 55, 61, 56 | 61, 60, 68 | 1,531, 1,536, 1,530 | 1,532, 1,532, 1,542 |

At a load average of 180, the reads of a paused machine took 70 to 88 ms against 59 to 64, presumably because all round trips were long.

A write that the service declines still ends its channel and goes to the node, whose admission is then the limit. It has no budget: without a permit the node is the only path, and a full queue holds 1 MiB of writes, which a node takes in entries twice as large. That is reasoning, and was not measured.

At ten times the peak, one run with a steal of 1.5 answered 1.56 million requests a second, with a debit p50 of 37 ms and a p99 of 125 ms; the target is 20. The gateways used 10.9 of the 16.6 busy CPUs, and seven were idle, so the limit is [their loops](gateway-scheduling.md).
