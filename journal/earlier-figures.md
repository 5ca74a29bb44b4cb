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

## The manual's figures up to 0.5.0

Unless a section says otherwise, its figures describe 0.1.0, which had no confirmed commits. The cluster was 64 x 5 nodes on one machine with 32 vCPUs, and `run.sh` is `benchmarks/run.sh`.

When one machine's service of 0.4.0 was killed, or paused for 2 s, at peak, the longest request of plain clients at the other gateways took 117 ms, without an election or a failed request.

### Machine failures

```sh
benchmarks/run.sh availability [--events machine-killed,slow-links] [--trials 10] [--profile fast]
benchmarks/failover.sh all      # or one group of events, in both profiles, through the Go client and the gateways
```

The Go client sent the peak load on 10 million skewed keys. [The chaos tests](../docs/testing/chaos.md#events-of-availability) describe the events.

These figures describe 0.2.0 with the default timing. The runs were stopped before their final read-back of all written keys, so they have no verdict on the answers.

| Event | Trials | Failed reads | Longest read gap | Read p99 of the minute | Read p99 before | Failed debits |
|---|---|---|---|---|---|---|
| `machine-killed` | 8 | 0 (0) | 111 (155) | 2.98 (3.36) | 2.24 (3.36) | 42,684 (48,582) |
| `machine-paused` | 9 | 0 (0) | 39 (55) | 2.46 (2.94) | 1.97 (2.11) | 40,035 (47,849) |
| `machine-cut` | 9 | 0 (0) | 46 (65) | 2.37 (2.59) | 1.74 (1.89) | 41,197 (47,150) |

Outside the trials, each run counted 21 to 81 failed reads, which in 0.2.0 includes those in flight when it was stopped. In a complete run of the current build on three CPUs,
`leasekv chaos availability --threads 2 --trials 3 --events machine-killed,machine-paused,machine-cut` with 4 shards and 25,000 reads/s, no read failed in or between the trials, and none of 4.1 million answers was wrong.

On five separate servers with 8 vCPUs each and a round trip of 2 ms, a sixth machine ran
`leasekv bench --driver client --keys 100000 --read-rate 20000 --write-rate 1250 --duration 22s --read-timeout 2s` once for each fault. No request failed, and no answer was wrong.

| Fault of one server | Longest read gap | Read p99 |
|---|---|---|
| None | 13 | 8.8 |
| Power loss | 41 | 11 |
| Pause | 57 | 17 |
| Partition | 41 | 12 |
| 150 ms of delay and 5% loss | 41 | 13 |

#### The fast profile

64 x 5 nodes and the generator shared 32 vCPUs of an AMD EPYC host, without the machine service. Each event had one trial of
`leasekv chaos availability --shards 64 --profile fast --keys 2000000 --trials 1`, and a row gives its worst. The steal time was 0.1 to 6.5%, and the generator's lag p99 below 1 ms,
except in the runs with `burst` and `zones-1ms` (16 ms), and with `machine-lags` and `all-lag` (38 ms). No answer was wrong.

| Events | Failed reads | Failed debits | Slowest read | Slowest debit |
|---|---|---|---|---|
| One or two machines killed, or two cut off | 0 | 0 | 225 ms | 1.12 s |
| `two-machines-paused` | 0 | 0 | 951 ms | 1.09 s |
| `inbound-cut`, `outbound-cut` | 0 | 0 | 214 ms | 1.37 s |
| `disk-stalled` | 0 | 0 | 45 ms | 93 ms |
| `repeated-pauses` | 0 | 0 | 39 ms | 1.05 s |
| `machine-lags`, with `--clients 4` | 0 | 0 | 71 ms | 1.40 s |
| `two-machines-cut` and `machine-lags`, with `--gateways` | 0 | 0 | 222 ms | 1.43 s |
| `burst`; read p99 3.9 ms from 2 s after it, and 2.2 ms before | 0 | 0 | 180 ms | 210 ms |
| `zones-1ms`; read p99 3.7 ms and debit p99 27 ms | 0 | 0 | 30 ms | 67 ms |
| `all-lag` for 13 s, with `--clients 4`; no election, and 1.8% quorum reads | 845,642 | 231,251 | 5.3 s | 7.1 s |

These are single runs of `leasekv bench` against `leasekv local --shards 5 --zones 3`, with a deadline of 2 s for reads:

| Profile, client and reads/s | `leasekv fault` | Failed reads | Result |
|---|---|---|---|
| `fast`, Go client, 31,250 | None, for 10 minutes | 0 | No election. Read p99 2.00 ms, with a generator lag p99 of 0.62 ms and 1% of steal time |
| `fast`, a surviving gateway, 15,000 | A zone is killed, paused and isolated, twice each | 0 | The slowest debit took 1.04 s |
| Default, Go client, 31,250 | The same, once each | 0 | The slowest debit took 10.08 s. Another run, whose generator lagged by 6.7 s, failed 17 reads and 363 debits |

### Stock clients and reconnects

Each [example client](../docs/clients.md#redis-libraries) sent 20 reads/s and 2 debits/s to one shard, while machines failed together with their gateways, one of which the client was using. No read missed 2 s.
The table shows the longest read in milliseconds, from one trial on three CPUs of a busy host.

```sh
LEASEKV_TEST_TIME_LIMITS=1 go test ./test/stockclients -v -run TimeLimitOfReads
```

| Machines | go-redis | rueidis | ioredis | node-redis | redis-py |
|---|---|---|---|---|---|
| One killed | 30 | 30 | 31 | 31 | 31 |
| Two killed | 23 | 22 | 34 | 34 | 23 |
| One paused | 715 | 764 | 765 | 717 | 716 |
| Two paused | 1,158 | 1,106 | 1,162 | 1,162 | 1,060 |

10,000 TLS clients that reconnect to one node at once have all connected after 9.4 (10.8) s. Meanwhile the p99 of an established connection rises to between 19 and 33 ms
(`go test ./test/security -v -run TestMeasureStorm -storm-clients 10000`).

### Gateway

These are the effects of [shared reads](../docs/internals/shared-reads.md) at peak, with the steps of `run.sh gateways`, 2 million keys and runs of 3 s. *Routed* reads go to the leader's machine, as those of the Go client do, and *plain* ones to any gateway.
Each figure is one run, with a steal of at most 0.3 vCPUs and a generator lag of at most 0.34 ms. `LEASEKV_MACHINE_SERVICE=reads` leaves the writes to the nodes.

| Clients | `LEASEKV_MACHINE_SERVICE` | Read p99 | Target | Cores: gateways, all |
|---|---|---|---|---|
| At the nodes | `reads` | 1.2 | 1.5 | 0.3, 19.6 |
| Routed | `reads` | 0.78, 0.85 | 1 | 3.8-4.2, 13.6-15.2 |
| Routed | Default | **1.2** | 1 | 6.7, 13.2 |
| Plain | `reads` | **2.3**; **3.4** with TLS | 1.5 | 5.4, 15.3; 5.3, 16.3 |
| Plain | Default | **3.8** | 1.5 | 8.0, 14.3 |
| Plain, without writes | `reads` | 1.4, 1.6; 1.8 with TLS | | 5.0-5.2, 6.0-6.2 |

The plain rows miss their target, and all rows with writes miss that of 8 to 9 cores. The [journal](read-links.md#what-limits-it) has the profile. Ten times peak misses its 2 ms: routed reads had 9.7 ms with `reads` and 46 ms by default, because they wait for writes of hot keys, and 1.2 ms without writes.
The figures need the CPUs. With a steal of 12 to 19 and a lag of 4 to 16 ms, three runs of the default had 15 (35) ms routed and 115 (2,916) ms plain; without any service, 16 (33) and 1,327 (1,753) ms.

The next figures precede shared reads. They were measured on five virtual CPUs of a shared AMD EPYC host, on loopback, with steal times of up to 25%. The gateway ran one event loop. 50,000 connections have not been measured.

| Test | Method | Result |
|---|---|---|
| `GET`s a second, no pipelining | `valkey-benchmark -c 200`, 4 shards, three runs | 66,000–92,000; Valkey on that CPU 67,000–70,000 |
| `GET`s a second, pipelined | `valkey-benchmark -c 50 -P 32` | 342,000–521,000; Valkey 665,000–921,000 |
| Reads a second at saturation, 64 shards | `leasekv bench --connections 400`, beside 2,800 debits | 32,000–35,000; 14,000 in the worst run |
| Longest read while another machine is paused, cut off or killed | 16 shards of 5, a `GET` each millisecond, one run each | 31, 31 and 50 ms; none failed |
| 17,000 connections open, and each reads every 2 s | The same probe, one run | p99 2.5 ms; 44 MiB resident |
| 10,000 TLS clients connect at once | The same probe, two runs | All in 6.3–7.4 s; p99 4.9–5.9 ms; 147 MiB |

### Against Valkey, etcd and quorum reads

![Read p99 against load](latency.svg)

All systems have 64 x 5 processes and 2 million keys (etcd: 100,000); [peers/README.md](../peers/README.md) has their settings. After `run.sh build-peers`, the commands are `run.sh compare`, `run.sh quorum` and
`run.sh sweep SYSTEM RATE...`. The table shows the read p99 at each read rate, with 1/16 as many writes.

| System | 100,000/s | 400,000/s | 1,200,000/s | 4,000,000/s |
|---|---|---|---|---|
| leasekv | 0.40 (0.46) | 0.49 (0.75) | 0.80 (0.89) | 1.25 (1.31) |
| leasekv with quorum reads | 3.62 (4.80) | 4.74 (5.31) | 5.89 (6.78) | 45 (87) |
| Valkey 9.1, `appendfsync everysec`: not durable or linearizable | 0.51 (0.52) | 0.76 (0.82) | 2.14 (2.50) | Not run |
| Valkey 9.1, `appendfsync always`: durable on the primary only | 36 (42) | 532 (582) | Timeouts | Not run |

etcd 3.7.4 has a read p99 of 3.8 (3.8) at 4,000 reads/s, and 43 (56) at 12,000. The highest rate whose median run holds 2 ms for a minute is 6,000,000 reads/s for leasekv and 800,000 for Valkey `everysec`.
That Valkey answers writes about 25 times sooner, because it neither syncs nor replicates them first.

| Other workloads of `run.sh compare` | leasekv read p99 | Valkey `everysec` read p99 |
|---|---|---|
| Peak on 10,000 connections without pipelining | 1.39 (1.65) | 348 (532), with a saturated generator |
| 200,000 reads/s and 200,000 debits/s | 0.76 (0.80) | 2.40 (2.46) |
| Peak, and a burst of 50,000 writes every 2 s | 0.54 (0.57) | 4.06 (4.48) |
| 4 KiB values, 400,000 reads/s and 5,000 writes/s | 0.52 (0.53) | 0.58 (0.58) |

### Shard count

On one machine, more shards and more simulated machines add only cost. These are single runs of 0.4.0 with `benchmarks/growth.py drain --shards N` and `grow --shards 64`, at peak with 2 million keys, for 4 s.

| Cluster | Read p99 | Write p99 | Cores | Lag | Steal |
|---|---|---|---|---|---|
| 64 shards, twice | 1.3, 1.6 | 7.7, 8.6 | 12.3, 12.6 | 0.2, 0.3 | 0.0, 0.1 |
| 256 shards, twice | 12, 26 | 45, 96 | 19.6, 19.4 | 1.7, 2.6 | 0.2, 1.7 |
| 64 shards, in the first 15 s of a `member grow` from 5 to 15 machines, which took 27 s | 14 | 40 | 20.5 | 0.3 | 0.1 |
| 64 shards on those 15 machines | 2.3 | 18 | 19.4 | 0.3 | 0.1 |

The last three rows miss their target, a read p99 of 2 ms.

### Large shards

One shard of three nodes of 0.4.0 held 7.8 million keys, 3.1 million open holds and the IDs of 6.7 million debits, and got a 64th of the peak load.
These are two runs of the steps of `benchmarks/growth.py large`, on **three vCPUs of a busy host**. Several such shards have not been measured together.

| Step | Read p99 | Write p99 | Lag | Steal of the host | Largest node, resident MiB |
|---|---|---|---|---|---|
| 10 s of load | 1.1, 3.4 | 6.1, 39 | 0.6, 2.3 | 0.2, 3.4 | 1,137, 1,137 |
| 3,900 holds expire within a second | 0.7, 1.9 | | 0.3, 1.0 | 0.1, 0.3 | 1,145, 1,138 |
| 67,000 IDs expire in each second; one run | 1.0 | 5.8 | 0.5 | 0.1 | 1,134 |

### Separate machines

These servers have 8 vCPUs each, and are joined by user-space tunnels with a round trip of 2 ms. As many load machines each ran `leasekv bench --threads 2` with their share of the rate, beside `scripts/ping-latency.py`.
The network sets the latency, as the p99 of `PING` shows. In the last row the tunnels are saturated.

| Servers | Reads/s | Read p99 | `PING` p99 | Write p99 |
|---|---|---|---|---|
| 5 | 25,000 | 5.8 (6.1) | 5.7 | 15 (17) |
| 5 | 100,000 | 16 (17) | 16 | 41 (46) |
| 20 | 400,000 | 18 (25) | 18 | 44 (49) |
| 5 | 400,000 | 490 (500) | 430 | 500 (500) |

### Payments and import

These are the steps of `run.sh authorize`, and one more with `--write-rate 100000`, on 64 x 5 nodes and 32 vCPUs, with 2 million keys and 400,000 reads/s sent to the nodes. Figures are the median (worst) of three runs of 4 s on one cluster, in ms.

| Writes | Read p99 | Write p99 | Generator's lag p99 | Steal, vCPUs |
|---|---|---|---|---|
| 25,000 debits/s | 1.9 (2.6) | 6.9 (7.4) | 0.58 (0.63) | 0.6 (0.6) |
| 12,500 authorizations/s on three limits, and their captures | 2.0 (4.9) | 6.9 (7.3) | 0.26 (0.78) | 0.1 (0.8) |
| 50,000 authorizations/s and their captures | 21 (36) | 72 (114) | 0.37 (1.0) | 0.1 (1.0) |
| 20,000 authorizations/s and their captures on one account, with 6,250 reads/s | 6.9 (7.4) | 12 (14) | 0.50 (1.2) | 0.0 |
| A million holds become due within a second. One run, over 22 s | 1.4 | | 0.18 | 0.0 |

The third and the fourth row miss their target, a write p99 of 10 ms.

The remaining figures are from **four vCPUs that other tests shared**, at load averages of 30 to 50, so the times are upper bounds.

| State machine with 3 million holds on three keys each | One run of `go test ./internal/shard/kv -run '^$' -bench 'Payments\|HoldReads'` |
|---|---|
| Memory of a hold, with keys of 14 to 18 bytes and an ID of 16 bytes or a UUID | 107 bytes, and its keys grow by 16 |
| Memory of the IDs of a hold and its capture, until their retention ends | 226 bytes |
| `BALANCE` | 3 µs |
| `HOLDS` of a card with one hold | 10 µs |
| A page of `HOLDS` of a card with 3,000, or with all 3 million | 0.25 ms, 0.21 ms |

| One shard of three nodes, with 6,250 reads/s | Read p99 | Worst second | Write p99 | Generator's lag p99 |
|---|---|---|---|---|
| A million holds become due within a second, and end within 18 (21) s. Three runs of `bench --workload expire --keys 600000 --write-rate 33400 --warm-up 30s --duration 30s` | 1.2 (12) | 23 (40) | | 0.14 (8.3) |

Steal time was below 0.01 vCPUs. On three such vCPUs, one import of 2 million rows with limits into 8 shards of one node took 17 s. That describes 0.4.0; an import now also reads each TTL, and [took about a quarter longer](bugs/import-ignores-expiry.md) in a smaller run.

### Hashes and scripts

These describe 0.4.0 without the shared log, on **two vCPUs of a busy host**, which ran one shard of three nodes and its gateways, or one Valkey 9.1 with `appendfsync always` and no replica.
`valkey-benchmark`, a closed loop, had a third. Steal time was 0.26 vCPUs. Figures are the median (worst) of three runs.

| Command | Options | Node | Gateway | Valkey |
|---|---|---|---|---|
| The script of rate-limiter-flexible on one key, per second | `-c 50 -P 20` | 35,000 (32,000) | 29,000 (26,000) | 82,000 (79,000) |
| The same, median ms | `-c 1` | 0.82 (1.2) | 1.5 (2.2) | 0.61 (0.90) |
| A script with a loop of 100,000 additions, median ms | `-c 1` | 15 (17) | 16 (18) | 1.5 (1.6) |
| `HGET` of 10 fields of 20 bytes, per second | `-c 50 -P 20` | 603,000 (510,000) | 318,000 (253,000) | 576,000 (558,000) |
| `HSET` of the same | `-c 50 -P 20` | 104,000 (88,000) | 82,000 (81,000) | 204,000 (170,000) |
| `HGET` of the last of 2,000 fields of 120 bytes | `-c 50 -P 20` | 11,000 (10,400) | 18,000 (16,000) | 541,000 (488,000) |
| `HSET` of the same | `-c 50` | 1,600 (1,200) | 1,500 (1,300) | 14,000 (11,000) |

One caller's `GET` through the gateway had a p99 of 1.1 (1.2) ms alone, 0.65 (2.5) beside endless scripts on its key, 2.7 (3.0) beside scripts that exhaust their memory, and 3.3 (6.0) beside the first row.

### Commands and operations

With one go-redis caller on an idle shard, the median small read takes 0.14 to 0.16 ms, and a debit 0.48 to 0.53 ms
(one run of `go test ./test/timing -run '^$' -bench Small -benchtime 100ms -keys-per-shard 1562500`). No stock library has been measured at peak.

These are single runs of 0.4.0 with `benchmarks/growth.py drain --shards N`. Neither step has load.

| Shards | Start, seconds | `drain`, seconds |
|---|---|---|
| 64 | 2.6 | 1.0 |
| 256 | 10.5 | 7.5 |

These operations had 100 million keys. Those of `benchmarks/cli.py --keys 100000000 STEP` ran once, without load.

| Operation | Command or step | Seconds |
|---|---|---|
| A machine returns empty at peak, and catches up | `run.sh recovery` | 13 (13) |
| All nodes are killed, and serve again | `run.sh recovery` | 9.1 (9.3) |
| The same with the 90 million request IDs of an hour at peak | `run.sh restart` | 20.0 (20.2) |
| 0.4.0, with a quarter of that data in 16 shards on 8 vCPUs. The target is 10 s | The `restart` step of `measure.py` | 14.9 (15.4) |
| `drain` | `leaders` | 0.7 |
| `restart --all`. The current build's [pauses between handovers](../docs/maintenance.md#restarting) add about 30 s | `restart` | 34 |
| `backup` | `backup` | 8.5 |
| `restore` | `restore` | 29 |
| `recover --force` after three machines lost their data | `recover` | 35 |

Replaying an encrypted [archive](../docs/archive.md) of two such shards, with 3.1 million keys and their 2.8 million debits of an hour at peak, takes 6.7 (7.0) s on three shared cores
(`go test ./internal/migrate/archive -run '^$' -bench Replay -benchtime 1x -count 3`). All 64 have not been measured.
