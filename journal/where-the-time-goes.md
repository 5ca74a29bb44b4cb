# Where the time goes

The main job is 400,000 reads and 25,000 debits a second on 64 shards x 5 nodes, with 10 million keys. These runs of 1e3f7357 had all 320 nodes, but **one host instead of five**, because no other was available.
Its five machines shared 24 of 32 vCPUs, one virtual disk and loopback, so the figures contain no network delay. The generator had the other 8 vCPUs, and checked every answer. None was wrong.

## The table

Requests are in milliseconds, as median (worst) of three loads of 7 s. *Shards* gives the read p99 within which half, 90% and all of the 64 shards stayed, in the median run.
Phases are in seconds, until half, 90% and all of the shards had finished.

| Job | Took | Limit | Ratio | Shards: half / 90% / last | Time of the servers' CPUs | Why the last were last |
|---|---|---|---|---|---|---|
| Read, Go client | p50 0.33, p99 1.07 (3.01) | 0.13, 0.58 | 2.5, 1.8 | 0.86 / 1.12 / 1.34 | 28% busy | More work: the slowest shards hold the hottest keys. The worst run had a steal of 3.4 |
| Read, routed to the leader's gateway | p50 0.30, p99 1.17 (1.33) | 0.13, 0.58 | 2.3, 2.0 | 0.98 / 1.23 / 1.55 | 17% computing, 11% sending, 1% disk, 7% other kernel, 64% waiting | The same. Debits double the p99 |
| Read, plain clients at any gateway | p50 0.87, p99 3.33 (18) | 0.13, 0.58, without the second hop | 6.7, 5.7 | 3.26 / 3.74 / 3.94 | 15% computing, 14% sending, 1% disk, 7% other kernel, 63% waiting | Waiting for one thread: each gateway's first loop runs 86 to 92% of the time, and all shards are slow alike |
| Debit, routed | p50 2.40, p99 5.12 (5.38) | 0.76, 2.22 | 3.2, 2.3 | Not recorded by shard | As for routed reads | Not the disk's mean: a write takes 0.07 to 0.09. The tail was not traced |
| Debit, plain clients | p50 3.07, p99 8.13 (49) | 0.76, 2.22 | 4.0, 3.7 | Not recorded by shard | As for their reads | The same loop |
| Load 10 million keys (two runs) | 6.1, 7.0 | 1.2 | 5 to 6 | 6.08 / 6.11 / 6.13 | 65% busy; disk 92% busy | No tail. The disk gets 7.4 GB for 1.4 GB of data, and 430 threads of followers wait for their CPUs |
| Load 100 million keys (one run) | 78 | 12 | 6.5 | 77.8 / 77.9 / 78.0 | 57% busy; disk 92% busy | No tail. The disk gets 67 GB for 14 GB |
| Restart after SIGKILL, 10 million keys | 5.8 (6.9) | 0.6 | 10 | 5.46 / 5.61 / 5.73 | 23 cores busy, 120 threads queued; disk 82% busy | A tail of 0.1 s. All nodes compete for CPUs, and read 12 GB |
| Restart, 100 million keys (one run) | 13.0 | 6.3 | 2.1 | 12.2 / 12.6 / 12.9 | 24 cores busy, 126 threads queued; disk 83% busy | A tail of 0.2 s. They read 35 GB |

The five machines did equal work: routed, each used 1.7 to 2.0 cores. The steal was 0.1 to 3.4 vCPUs for the Go client, 0.4 to 0.9 routed, and 0.2 to 1.7 for plain clients. The generator's lag p99, which the latencies include, had medians of 0.12, 0.28 and 0.70.

**The limits.**

- For requests, it is the median of three runs of an I/O skeleton on the same host, minutes later, at a steal of at most 0.2. It has the same processes, sockets, synced logs, confirmed commits and held reads, but no other logic, and used 4.6 cores against our 8.6. It is a measured design, not a proved minimum, and is not in this repository.
- A key and its value have 28 bytes, on five replicas. A load must write them, at the 1.2 GB/s that this disk reached at best.
- A restart must insert them, at [0.3 us each](table-against-pebble.md) on 24 CPUs. That omits the request IDs of the preceding loads, several million in the rows with 10 million keys, so their ratio is too high.

## What the servers wait for

Routed, by role, in cores. The first five columns come from `perf`, and the last two from the scheduler's statistics of another run.

| Role | Computing | Sockets | Disk | Sleeping and waking | Other kernel code | Threads waiting for a CPU | Busiest thread |
|---|---|---|---|---|---|---|---|
| 5 gateways | 1.68 | 2.45 | 0.19 | 0.30 | 0.73 | 0.68 | 56% |
| 64 leaders | 1.64 | 0.04 | 0.01 | 0.27 | 0.12 | 0.17 | 4% |
| 256 followers | 0.78 | 0.10 | 0.04 | 0.15 | 0.14 | 0.34 | Under 1% |

The disk is busy 63% of the time with 16,000 writes a second. For the rest of the time, threads sleep until a request, a peer or a timer of the pacing wakes them; those three were not separated.

| One change | Read p99 | Steal | Shows |
|---|---|---|---|
| Routed, 100 debits/s | 0.56, 0.54, 0.58 | 0.1 | Without debits, reads meet the limit, on 3.3 cores. The other runs had more steal |
| Routed, uniform keys | 1.15, 1.02, 2.53 | 0.8, 0.7, 3.7 | Hot keys decide which shard is last, but not the p99 of all |
| Plain clients, 100 debits/s | 1.38, 1.12, 22 | 0.1, 0.0, 2.7 | The loop still runs 83 to 93% of the time, so reads fill it |
| Plain clients, half the load | 1.82 | 0.5 | It runs 78% of the time: its cost follows iterations, not requests |
| Plain clients, two further runs | 1.92, 2.02 | 0.1, 0.3 | On a quiet host they are at the target of 2 ms, without slack |

## Pushed further

Single runs.

| Load | Read p50, p99 | Debit p50, p99 | Cores | Lag p99 | Steal | Result |
|---|---|---|---|---|---|---|
| Routed, half of all requests for one key | 0.36, 1.39 | 2.3, 6.2 | 7.1 | 0.23 | 0.3 | Holds |
| Routed, 100 million keys | 0.41, 3.07 | 3.7, 13 | 12.0 | 1.25 | 4.0 | Spoiled by steal |
| Routed, 4 x peak | 0.33, 1.79 | 2.8, 7.2 | 11.8 | 0.17 | 0.1 | Holds |
| Routed, 10 x peak | 0.30, 2.21 | 4.9, 13 | 14.7 | 0.20 | 0.2 | The skeleton has 0.28, 0.60 and 1.1, 1.5 on 5.6 cores. Computing grows to 42% of the CPUs |
| Plain clients, 4 x peak | 8.3, 1,524 | 13, 63 | 17.1 | 1.01 | 1.3 | **Queues.** A loop runs 95% of the time while 7 CPUs are idle |
| Routed, 20 x peak | 1,196, timeouts | 180, 2,818 | 23.6 | 73 | 0.0 | **Collapses:** 15 million reads timed out, but no debit failed. Gateways fall to 3 cores and leaders rise to 11, so reads have probably moved to the costlier path through the nodes |

## What stands in the way

Nothing was optimized for this entry. In the order of the measurements:

1. **One loop serves all plain clients of a gateway.** It spends its time in sockets, and gives connections away only [above 400,000 requests a second](../docs/internals/shared-reads.md#event-loops) or with iterations of 1 ms. It has no slack for a withheld CPU.
2. **Overload moves work to a costlier path,** as the run at 20 x peak suggests, instead of refusing it.
3. **A debit costs about 0.2 ms of CPU time,** counted as the 5.3 cores that 25,000 a second add. Its p50 is 1.5 ms at 100 a second, and 2.4 ms at peak.
4. **A load writes five times its data,** and a restart reads 2.5 to 9 times as much as the keys need.

## Method

```sh
benchmarks/run.sh build && benchmarks/run.sh touch-memory
benchmarks/breakdown.py "--flags=--keys 10000000 --duration 7s" preload routed gateways "client: --driver client" profile profile/gateways \
  "uniform: --zipf 0 --hot-fraction 0" "few-writes: --write-rate 100" "10x: --read-rate 4000000 --write-rate 250000" restart
```

The shares of a load cover 4 s of it. Those of a phase cover all of it, which is within 4% of the time until 90% had finished. *Cores* is the non-idle time of the servers' CPUs.
