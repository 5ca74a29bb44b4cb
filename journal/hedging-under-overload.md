# Hedging under overload

## Problem

With peak load on 6 CPUs, about 70% of the CPU time went to followers, and reads failed. Every leader is late at times there. Its reads moved to a follower, where
each costs a query of the majority, which made further leaders late. A single shard's router cannot tell this from a slow leader.

## Options

| Option | Verdict |
|---|---|
| Stop hedging while most shards are overdue | Not built. One machine may lead all shards, and its failure would look the same |
| Follow the median latency of the shards | Not built. It does not bound the rate of false suspicions in the tail |
| **Double a shared check interval after false suspicions** | Chosen. A silent node never answers, so it does not raise the interval |

More than one shard in 16 within 500 ms doubles the interval, at most once in 100 ms, so one stall of the host or one slow machine counts once. The values were chosen by reasoning, not tuned.
The cost: after an overload, a silent leader is left only after up to 600 ms, and the interval takes about 11 s to return to 10 ms.

## Results

64 x 5 under `taskset`, 1 million keys, one run of 4 s each, at most 0.1 CPUs of steal. The server changed between rows, so only the first pair isolates a change.

| Peak on 6 CPUs | Read p50, p99, ms | Retries | Failed reads |
|---|---|---|---|
| 84f4b83 | 3.9, 123 | 0 | 0 |
| No shared interval | 180, 2,195 | 635,000 | 18,446 |
| Shared interval; a suspicion is false if answered within four checks | 6.9, 762 | 152,000 | 0 |
| Any answered suspicion is false; later server, to the nodes | 213, 2,556 | 412,000 | 77,616 |
| From 30 ms, a leader that still answers keeps its reads; to the nodes | 1.9, 590 | 7,000 | 0 |
| The same through endpoints, after 3 s of warm-up instead of 1 | 1.2, 36 | 122,000 | 0 |
| `--stock-client` on that cluster | 2.0, 43 | 0 | 0 |

Wrong guess: that a longer interval suffices. A backlog outgrows any interval.

Ten times peak on 14 CPUs is still worse than with 84f4b83, which had a p99 of 967 ms and no failed read. Before the last rule, 7.6% of the reads missed their 2 s;
with it, 2.8% did, through endpoints. A stock client had 582 ms and no failure. On 12 CPUs every variant failed reads, 4% with 84f4b83.
