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
