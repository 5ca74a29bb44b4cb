# Earlier figures

Figures that the manual held before commit f1f18b1 was measured. The commands are the same, but the hosts differed, so
small differences mean nothing. Times are in ms, as median (worst) of three runs.

| Measure | 2bbb2ba | 1b7021c | cfb3e78 |
|---|---|---|---|
| Peak: read p99 | 0.47 (0.50), no steal | 0.58 (1.52), steal up to 1.4 | 0.83 (2.88), steal up to 3.6 |
| Ten times peak: read p99 | 1.30 (1.33) | 1.49 (1.79) | 1.36 (2.82), steal up to 1.5 |
| Ten times peak: node cores | 15.8 | 16.1 | 14.7 |
| Restart with 2 to 5 million request IDs, s | 10.4 (12.0) | 11.4, one run | 8.7 (9.2) |
| Restart with 52 to 53 million, s, one run | 22.6 | 23.7 | 15.7 |
| Restart with 90 million, s | | | 21.6 (22.1) |
| Peak with TLS: read p99 | 0.62 (0.66), 60 s | | 1.04 (1.42), 10 s, steal up to 1.1 |
| Peak on one shard: read p99 | 1.31 (1.33) | | 1.04 (1.12) |
| Overload: elections | 3, 0, 3 | | 0, 0, 0 |
| Overload: reads that timed out | 1.4%, none, 1.2% | | None |
| Overload: debits applied by the leaders, millions a second | 1.58 | | 1.30 |
| Overload: refusal p99 | 236 (344) | | 647 (696) |
| After the overload: write p99 | 258 (283) | | 24 (25) |
| 16 shards at peak: read p99 | 0.86 (0.86) | | 0.47 (0.48) |
| 256 shards at ten times peak: read p99 | 729 (1,278) | | 3,047 (3,047), with timeouts |
| Read gap of a transfer; of a killed leader (64 trials) | | 13 (27); 196 (270) | 16 (41); 187 (249) |

The result with 256 shards is worse than before, and [the cause](shard-count.md) was traced later. At cfb3e78, the nodes' logs had no `disk-stalled` event in any
experiment. The first TLS run had 10 refused writes, which succeeded when retried. The 120 s at 625,000 debits/s that precede the restart
experiment had 27,567 refusals, a write p99 of 1,262 and no failure.

At 68f37b0, on a host that withheld 5 to 19 vCPUs, transfers took 38 (82) ms, and killing each shard's leader every 2 s instead of every 6 s
delayed reads by up to 8 s.

## Comparison at 1b7021c

`benchmarks/run.sh compare` with a steal of at most 0.3. The comparison at cfb3e78 had only runs of 4 s, on a disturbed host, and a higher p99
with 10,000 connections at peak (2.11 against 1.28). That [came from the host](wake-up-coalescing.md#10000-connections-at-peak-no-measurable-regression).

| Highest measured rate that holds 2 ms for 3 x 60 s | Reads/s | Read p99 | Next rates |
|---|---|---|---|
| leasekv | **6,000,000** | 1.57 (1.84) | 8,000,000: 2.02 (2.27). 10,000,000 for 5 s: 3.10 (4.74) |
| Valkey `everysec` | 800,000 | 1.50 (1.60) | For 5 s, 1,000,000: 1.78 (1.82); 1,200,000: 2.14 (2.21) |

| Workload, 3 x 60 s | leasekv read p99 | Valkey `everysec` read p99 |
|---|---|---|
| 10,000 connections without pipelining, at peak | 1.28 (1.28) | 299 (332) |
| The same at 300,000 reads/s | 1.12 (1.14) | 2.30 (2.43) |
| The same at 200,000 reads/s, 3 x 5 s | 0.94 (0.96), **worse than Valkey** | 0.58 (0.62) |
| 200,000 reads/s and 200,000 debits/s | 0.63 (0.69) | 2.03 (2.11) |
| Peak, and 50,000 further writes at once every 2 s | 0.60 (0.66) | 4.10 (4.16) |
| 4 KiB values, 400,000 reads/s and 5,000 writes/s | 0.83 (0.86), **worse than Valkey** | 0.57 (0.59) |

## The main load of 0.4.0, 0.2.0 and 0.1.0

0.4.0 with its default settings ran the steps of `run.sh service`, with `--keys 10000000 --duration 5s`, or for the last three rows 2 million keys and 4 s. *Routed* reads go to their leader's machine, as the Go client sends them.
*Cores* is the busy time of the servers' CPUs, including gateways and the kernel. *Lag* is the p99 of the generator's own delay, which the latencies include. *Steal*, the number of vCPUs that the host withheld, was at most 0.2.

| Load | Read p99 | Write p50 | Write p99 | Cores | Lag | Target: read p99, write p99, cores |
|---|---|---|---|---|---|---|
| Peak, routed | 1.28 (1.41) | 2.4 | 7.6 (8.7) | 13.2 | 0.25 | 1, 5, 8 |
| Peak, plain clients at any gateway | 3.7 (4.4) | 3.7 | 17 (19) | 14.5 | 0.24 | 1.5, 5, 9 |
| Peak, cluster clients at the nodes | 1.33 (1.33) | 2.5 | 17 (20) | 18.1 | 0.46 | 1.5, 8 |
| Ten times peak, routed | 7.3 (16) | 7.1 | 27 (35) | 19.2 | 0.48 | 2, 20 |
| 400,000 reads/s and 200,000 debits/s, routed | 1.73 (1.90) | 4.5 | 11 (11) | 16.0 | 0.25 | 2, 10 |
| Peak, plain clients with TLS | 4.2 (4.9) | 4.2 | 9.0 (9.2) | 14.9 | 0.24 | 1.5, 5, 9 |
| Peak with quorum reads, routed | 2.8 (3.3) | 2.6 | 5.8 (6.1) | 13.2 | 0.23 | 2 |
| Peak, routed, with all servers on 8 CPUs | 23 (29) | 6.4 | 51 (60) | 7.7 | 0.20 | 2, 10 |

**No row meets all of its targets;** the [journal](service-process.md#the-limit) has the profile. With a steal of about 2 or more, the read p99 at peak exceeds 2 ms on every route.
A read of a key whose write awaits confirmation waits for the followers and the leader, so saturated CPUs slow reads too.

| Single runs | Read p99 | Write p99 | Cores | Lag | Steal |
|---|---|---|---|---|---|
| Peak, routed, with 100 million keys for 60 s | 1.38 | 6.8 | 13.3 | 0.41 | 0.3 |
| Ten times peak, routed, with 100 million keys, twice | 17, 22 | 53, 34 | 19.7 | 0.77 | 0.4 |
| Peak, routed, with a consumer of the change feed (`--feed`) | 1.44 | 6.9 | 13.2 | 0.60 | 0.0 |
| Peak, routed, with `LEASEKV_MACHINE_SERVICE=reads` and 2 million keys | 0.80 | 24 | 13.7 | 0.22 | 0.0 |
| Peak at the nodes, with `LEASEKV_MACHINE_SERVICE=0` and 2 million keys | 1.07 | 25 | 18.7 | 0.42 | 0.2 |

When one machine's service was killed, or paused for 2 s, at peak, the longest request of plain clients at the other gateways took 109 and 117 ms. Neither run had an election or a failed request.

For comparison, 0.2.0 had a read p99 of 0.80 (1.00) and a write p99 of 25 (27) at peak, at the nodes, with 10 million keys for 10 s. At ten times peak it had 2.11 (2.37) and 28 (30). Its nodes alone used 14.8 and 16.6 cores.

0.1.0, in runs of 60 s (10 s for the Go client):

| Load | Keys | Command | Read p99 | Write p99 | Node cores |
|---|---|---|---|---|---|
| Peak | 100 million | `run.sh main` | 0.52 (0.56) | 24 (25) | 13.2 |
| Ten times peak | 100 million | `run.sh main` | 1.26 (1.26) | 25 (25) | 14.5 |
| Peak with TLS | 10 million | `run.sh tls` | 0.62 (0.66) | 25 (25) | 14.4 |
| Peak on one shard | 1.56 million | `run.sh one-shard` | 1.15 (1.26) | 12 (13) | 1.4 |
| Peak through one Go client | 2 million | `run.sh client` | 2.14 (2.18) | 25 (26) | 12.0 |
