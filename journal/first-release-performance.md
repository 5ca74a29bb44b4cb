# Performance of the first release

The full measurements behind release 84f4b83, each with the commit that it ran on. That release had no leaderless reads, and refused
writes under overload, so its read gaps and refusal times no longer apply. [docs/results.md](../docs/results.md) has the current figures.

64 shards x 5 nodes on one machine, started by plain `leasekv local`, with syncs on. `leasekv bench` sends an
open-loop, skewed load from CPUs 0-7 and checks every answer; no run on this page had a wrong one. *Peak* is 400,000 reads/s
and 25,000 debits/s. Latencies are in milliseconds and include the generator's own lag. Several runs are given as median (worst).

**Hardware:** a virtual machine with 32 AMD EPYC vCPUs, 125 GiB, one virtio disk with ext4, Linux 7.3 and Go 1.26. Its host had
other tenants. *Steal* is the number of vCPUs that the host withheld, on average; one stolen vCPU about doubles a p99.
Unless stated, the steal was at most 0.3 and figures are from commit f1f18b1.

```sh
benchmarks/run.sh build          # then the command of each section; needs Python 3.11
benchmarks/run.sh touch-memory   # once after a boot
```

The second command makes the host allocate half of the guest's memory beforehand, for every system alike. Without it, the first run at ten
times peak had a [steal of 3.5 and a read p99 of 4.22](wake-up-coalescing.md#two-things-that-were-not-the-nodes).

## Main load

`benchmarks/run.sh main`: 100 million keys, three runs of 60 s at each rate, alternating on one cluster, the first directly after the bulk load.

| Load | Measure | Target | Median | Runs |
|---|---|---|---|---|
| Peak | Read p99 | 2 | **0.52** | 0.56, 0.52, 0.47 |
| | Read p99.9 | 5 | 0.89 | 1.17, 0.89, 0.70 |
| | Write p99 | 30 | 24 | 25, 24, 23 |
| | Node cores | 14 | 13.2 | 13.2, 13.1, 13.4 |
| 10 x peak | Read p99 | 2 | **1.26** | 1.26, 1.26, 1.26 |
| | The generator's lag p99 | | 0.38 | 0.38, 0.38, 0.38 |
| | Read p99.9 | | 1.89 | 1.89, 1.86, 1.90 |
| | Write p99 | | 25 | 25, 25, 25 |
| | Node cores | | 14.5 | 14.8, 14.5, 14.4 |

The steal was at most 0.1. **The targets need the CPUs:** on a host that withheld 1.5 to 3.6 vCPUs, [both rates had a read p99 of 2.8 to 2.9](earlier-figures.md).
The bulk load took 43 and 46 s in two runs, without an election.

| Measure | Command | Target | Result |
|---|---|---|---|
| One machine's 64 nodes are killed at peak and return empty: time to catch up | `run.sh recovery` | 60 s | 13 (13) s |
| Read p99 over those 60 s of the 46 to 52 shards that kept their leader: median shard | The same | 2 | 0.58 (0.58) |
| The same for the worst shard | The same | 2 | 0.62 (0.63) |
| All nodes killed, until every shard serves, with 2 to 5 million request IDs | The same | 20 s | 9.1 (9.3) s |
| The same with 53 million request IDs, one run | `run.sh main` | 20 s | 13.8 s |
| The same with 90 million request IDs | `run.sh restart`, commit 76c1594 | 20 s | 20.0 (20.2) s, **no margin** |
| Table memory of a node with 1.56 million keys and 812,000 request IDs | `run.sh main` | 139 MB: 64 bytes a key, 48 an ID | 98 MB |
| Resident memory of the largest node | The same | | 152 MiB |

A leader that returns empty cannot release its lease, so the other 12 to 18 shards paused for one election timeout.

An hour at peak leaves 90 million request IDs. With those, the killed nodes take 1.8 s to exit, and then each of the 320 loads a snapshot and replays its log,
which [keeps all 32 CPUs busy](restart-time.md#staggered-loads). The result depends on the host: at f1f18b1, one took 18.1 (18.4) s, and trial builds on another took 19 to 23 s.
These logs were written at 250,000 to 625,000 debits/s. A log written at peak has more bytes and fewer debits; a restart after a real hour at peak was not timed.

## Other loads

| Load | Command | Runs | Read p99 | Write p99 | Node cores |
|---|---|---|---|---|---|
| Peak with TLS and authentication, 10 million keys | `run.sh tls` | 3 x 60 s | 0.62 (0.66) | 25 (25) | 14.4 |
| Peak on one shard, 1.56 million keys; no election | `run.sh one-shard` | 3 x 60 s | 1.15 (1.26) | 12 (13) | 1.4 |
| Peak through one Go client, 2 million keys | `run.sh client` | 3 x 10 s | 2.14 (2.18), **above 2** | 25 (26) | 12.0 |

### Overload

`benchmarks/run.sh overload`: 400,000 reads/s and 4,000,000 debits/s for 60 s, three times what the nodes apply,
then peak for 10 s. Reads time out after 3 s and writes after 1 s. Three runs.

| Measure | Target | Result |
|---|---|---|
| Debits applied a second, millions | | 1.36 (1.30) |
| Largest node, MiB | Bounded | 158 (167) |
| Refusal p50 | Quick | 6.3 (6.9) |
| Refusal p99 | Quick | 721 (803), **missed** |
| Elections | None | None |
| Reads that timed out | | None |
| Read p99 | | 47 (54) |
| Afterwards: read p99 | 2 | 0.54 (0.62) |
| Afterwards: write p99 | 30 | 27 (356); the worst run **missed** |

The followers' CPUs limit the rate. A leader [refuses writes while a majority is behind in applying them](write-overload.md), so no backlog
outlasts the overload. **The slowest refusals are not quick,** because replies are in order: they wait for the commit of the accepted writes before them on their
connection, of which these runs allow 4,096. A connection without such writes is [refused within 11 ms at p99](write-overload.md#slow-refusals). A leader whose disk completes nothing for 4 s, while those of its followers are prompt, still hands over.

`benchmarks/run.sh saturation`: consecutive runs of 5 s on one cluster, with no election.

| Reads/s | Writes/s | Applied/s | Read p99 | Write p99 | Refusal p50; p99 | Outcome |
|---|---|---|---|---|---|---|
| 400,000 | 1,000,000 | 960,000 | 5.2 | 1,262 | 2.5; 565 | 5% of the writes time out |
| 400,000 | 2,000,000 | 1,430,000 | 35 | 1,655 | 4.9; 647 | 33% of the writes time out |
| 16,000,000 | 1,000,000 | 1,000,000 | 647 | 967 | | 0.1% of the reads fail. The generator's own lag p99 is 606 |
| 6,250 on one shard | 1,000,000 on it | 160,000 | 7.6 | 1,294 | 83; 124 | 86% of the writes time out |
| 400,000 | 25,000 | | 0.58 | 31 | | Recovery |

## Against Valkey, etcd and quorum reads

Three runs each, with 2 million keys (etcd: 100,000). All systems have 64 x 5 processes on CPUs 8-31; [peers/README.md](../peers/README.md)
has their settings and guarantees. leasekv and Valkey `everysec` alternated on one host. The runs of the first table last 4 or 5 s, and those of
quorum mode at 400,000 reads/s 60 s. Each cell is read p99, then write p99.

| Reads/s, with 1/16 as many writes | 100,000 | 400,000 | 1,200,000 | 4,000,000 |
|---|---|---|---|---|
| leasekv | 0.40 (0.46); 13 | 0.49 (0.75); 23 | 0.80 (0.89); 24 | 1.25 (1.31); 25 |
| leasekv, `--read-mode quorum`; steal up to 0.6 | 3.62 (4.80); 24 | 4.74 (5.31); 28 | 5.89 (6.78); 32 | 45 (87); 55 |
| Valkey 9.1, `appendfsync everysec`: not durable or linearizable | 0.51 (0.52); 0.68 | 0.76 (0.82); 0.94 | 2.14 (2.50); 2.24 | not run |
| Valkey 9.1, `appendfsync always`: durable on the primary only | 36 (42); 37 | 532 (582); 50 | 3,047; 61, with failures | not run |
| leasekv at e8ba79d, before tuning, on all 32 CPUs | 0.55 (0.59); 19 | 1.12 (1.18); 53 | 2.21 (3.49); 45 | 2.98 (4.00); 41 |

etcd 3.7.4 has a read p99 of 3.8 (3.8) at 4,000 reads/s, 43 (56) at 12,000 and 786 (1,049) at 40,000.

| Highest rate whose median held 2 ms in 3 x 60 s | Reads/s | Read p99 | Next rates, 3 x 5 s |
|---|---|---|---|
| leasekv; steal 1.0 in the worst run | **6,000,000** | 1.50 (2.46) | 8,000,000: 1.84 (2.24). 10,000,000: 3.30 (4.22) |
| Valkey `everysec` | 800,000 | 1.66 (1.71) | 1,000,000: 1.86 (2.11). 1,200,000: 2.14 (2.50) |

- The target is 3 times Valkey's rate. leasekv holds 5 times the rate at which Valkey first misses 2 ms.
- At peak, the lease divides the read p99 and the median (0.19 against 1.84) by 10, and saves 7 cores.
- Valkey `everysec` answers writes about 25 times sooner at peak, because it neither syncs nor replicates them first.

| Workload, 3 x 60 s | leasekv read p99 | Valkey `everysec` read p99 |
|---|---|---|
| 10,000 connections without pipelining, at peak | 1.39 (1.65) | 348 (532) |
| The same at 300,000 reads/s, 3 x 5 s | 1.02 (1.12) | 2.02 (2.14) |
| The same at 200,000 reads/s, 3 x 5 s | 0.51 (0.51) | 0.61 (0.64) |
| 200,000 reads/s and 200,000 debits/s | 0.76 (0.80) | 2.40 (2.46) |
| Peak, and 50,000 further writes at once every 2 s | 0.54 (0.57) | 4.06 (4.48) |
| 4 KiB values, 400,000 reads/s and 5,000 writes/s | 0.52 (0.53) | 0.58 (0.58) |

With 10,000 connections at peak, the generator has little CPU time to spare, so [a steal of 0.2 can cause a miss](wake-up-coalescing.md#10000-connections-at-peak-no-measurable-regression).
With Valkey its lag p99 is 1.8 at 300,000 reads/s and 9 at peak, so those two rows include its limit.

```sh
benchmarks/run.sh build-peers                       # valkey-server must be on PATH
benchmarks/run.sh compare                           # leasekv and Valkey everysec; 40 minutes
benchmarks/run.sh quorum
benchmarks/run.sh sweep valkey-always 100000 400000 1200000
benchmarks/run.sh sweep etcd 4000 12000 40000 "--override=--keys 100000 --read-timeout 20s --write-timeout 20s"
benchmarks/run.sh sweep leasekv 100000 400000 1200000 4000000 --server OLD_BINARY
benchmarks/plot.py > journal/latency.svg            # from benchmarks/latency.csv
```

## Shard count

`benchmarks/run.sh scale SHARD_COUNT`, three runs of 5 s. The machine is the same, so more shards add only cost.

| Shards | Nodes | Start | Idle cores | Hint traffic of the start | Peak: read p99; write p99 | 3 x peak | 10 x peak |
|---|---|---|---|---|---|---|---|
| 16 | 80 | 0.5 s | 0.06 | 2,218 messages, 46 KB | 0.49 (0.58); 8.3 | 0.70 (0.70); 9.1 | 1.30 (1.34); 15 |
| 64; steal up to 0.6 | 320 | 1.6 s | 0.19 | 9,049 messages, 774 KB | 0.61 (0.76); 25 | 1.07 (1.15); 26 | 1.66 (1.74); 26 |
| 256; steal recorded for one run only | 1,280 | 4.3 s | 0.63 | 106,471 messages, 15 MB | 2.62 (4.48); 211 | 14 (20); 186 | 3,047 (3,047); 1,098 |

An idle cluster sent no hints, except for 137 messages in one interval of 5 s after an overload of 256 shards.

**With 256 shards, ten times peak is out of reach:** 4 to 5% of the reads timed out after 3 s. The leaders' CPUs are saturated, over half by system calls, and
[the busiest shards get too small a share of them](shard-count.md).

## Separate machines

64 x 5 nodes without TLS on 5, 10 and 20 virtual machines with 8 AMD EPYC vCPUs, commit 1b7021c. As many load machines (4 vCPUs; 8 with 5 servers)
ran these two commands, each with its share of the rate and of 4 million keys. A run counts as the median over the load machines, and each row is
three runs. Steal was up to 0.3 on the median server and 2.2 on the worst, and processor speed varies by up to a factor of two between such machines.

```sh
leasekv bench --address HOST:7000 --key-prefix PREFIX --keys KEY_COUNT --threads 2 --read-rate R --write-rate R/16 --duration 10s --warm-up 2s &
scripts/ping-latency.py HOST:7000 9      # PING at all leaders, also in an open loop
```

| Servers | Reads/s | Read p50 | Read p99 | `PING` p99 | Write p99 | Mean sync | Cores a server: nodes; tunnel |
|---|---|---|---|---|---|---|---|
| 5 | 25,000 | 2.0 | 5.8 (6.1) | 5.7 | 15 (17) | 0.6 | 0.9; 0.6 |
| 10 | 50,000 | 2.2 | 7.2 (7.2) | 7.1 | 21 (22) | 0.6 | 0.7; 0.6 |
| 20 | 100,000 | 2.0 | 8.7 (8.8) | 9.0 | 26 (26) | 0.6 | 0.5; 0.5 |
| 5 | 100,000 | 4.0 | 16 (17) | 16 | 41 (46) | 1.1 | 1.6; 0.9 |
| 10 | 200,000 | 4.5 | 18 (20) | 19 | 44 (47) | 1.1 | 1.0; 0.8 |
| 20 | 400,000 | 4.6 | 18 (25) | 18 | 44 (49) | 0.8 | 0.7; 0.7 |
| 5 | 400,000 | 19 | 490 (500) | 430 | 500 (500) | 0.7 | 2.0; 1.0 |
| 10 | 800,000 | 13 | 280 (390) | 250 | 280 (390) | 0.7 | 1.5; 1.0 |
| 20 | 1,600,000 | 18 | 210 (250) | 170 | 220 (230) | 0.8 | 1.1; 1.0 |
| 5 | 1,600,000 | 560 | 3,100 (4,500) | | 1,600 (1,700) | 0.8 | 2.4; 1.0 |
| 10 | 3,200,000 | 250 | 1,500 (2,000) | | 950 (990) | 0.8 | 1.8; 1.0 |
| 20 | 6,400,000 | 110 | 1,200 (1,400) | | 790 (1,000) | 0.8 | 1.2; 1.0 |

No request failed. Four times the machines carry four times the load at a similar latency. The network sets that latency: the machines are joined by
tunnels in user space, which take 2 ms for a round trip and can use one core. In the last six rows that core is saturated, while the nodes use at most 2.4 of 8.

In the first six rows the read p99 is within 0.5 ms of the `PING` p99 (target: 1 ms; 1.3 ms in the worst run). With saturated tunnels it **misses** that target by 30 to 70 ms.

**The write p99 misses its target of 10 ms.** In the first six rows it is 2.3 to 3.0 times the `PING` p99. A write makes two round trips, one of them to a quorum, and waits for
[its batch](write-batching.md#on-separate-machines) and a sync. Without the tunnels, one server with a fifth of the cluster (`leasekv local --shards 13`) and of
the load of rows 1, 4 and 7 had a write p99 of 5.3 (5.6), 7.0 (8.1) and 12 (12) ms, in one run of 6 s on each of three servers.

## Failover

The longest read gap on an affected shard, seen by the Go client at peak load. chaos.md defines the events.

### Default timing

`benchmarks/run.sh failover`, run in parts with `--events` at commit 76c1594; 10 million keys, E = 10 s. In the first nine rows 16 shards fail at once.

| Event | Trials | Median | Worst | Target | Read p99 of other shards |
|---|---|---|---|---|---|
| Leadership transfer | 32 | 18 ms | 33 ms | 50 ms | 3.8 |
| Leader killed and restarted | 32 | 185 ms | 247 ms | 300 ms | 19 |
| A node with a high term returns | 32 | 21 ms | 41 ms | 100 ms | 9.6 |
| Follower killed | 32 | 19 ms | 24 ms | No gap, taken as 50 ms | 3.0 |
| Follower paused | 32 | None | None | The same | 2.3 |
| Follower cut off | 32 | None | 21 ms | The same | 2.4 |
| Replication paused for 2 s | 32 | None | None | The same | 2.5 |
| Leader paused | 32 | 10.04 s | 10.11 s | 10.5 s | 2.6 |
| An outage ends | 32 | 23 ms | 57 ms | 20 s | 2.4 |
| Leader's machine cut off | 5 | 3.19 s | 3.24 s | 10.5 s | 2.7 |
| Machine with all 64 leases cut off | 5 | 3.27 s | 3.33 s | 10.5 s | |
| All nodes killed and restarted | 5 | 3.12 s | 3.30 s | 20 s | |

Requests failed only during the outages, which outlasted their 20 s timeout. A cut-off leader serves its clients until its lease ends,
which shortens the gaps of a cut machine.

**Other shards do not keep their p99** while leaders change in this table. The chaos process also runs the checker's clients and the fault injection, and
[saturates its 8 CPUs](failover-time.md). The next table has a generator of its own.

### With 100 million keys

The steps `transfer` and `kill` of `benchmarks/run.sh main`: 16 shards at once, four times.

| Event | Trials | Median | Worst | Target | Read p99 of other shards: median shard (worst) |
|---|---|---|---|---|---|
| Leadership transfer | 64 | 16 ms | 28 ms | 50 ms | 1.60 (1.78) |
| Leader killed and restarted | 64 | 195 ms | 255 ms | 300 ms | 1.92 (2.03) |

The Go client has about that p99 without a fault. A shard in which three of five nodes are loading their data at once
[has no leader until all three have loaded](failover-time.md#leaders-killed-faster-than-they-load).

### Fast profile

`benchmarks/run.sh failover --profile fast` at commit cfb3e78, 10 million keys, E = 1 s. No request failed.

| Event | Trials | Median | Worst | Target |
|---|---|---|---|---|
| Leadership transfer | 32 | 21 ms | 36 ms | 50 ms |
| Leader killed and restarted | 32 | 201 ms | 324 ms, **missed** | 300 ms |
| Leader paused | 32 | 1.02 s | 1.04 s | 1.3 s |
| Leader's machine cut off | 20 | 174 ms | 219 ms | 1.3 s |
| The same with all 64 leases on it | 20 | 216 ms | 321 ms | 1.3 s |
| All nodes killed and restarted | 20 | 2.33 s | 2.79 s, **missed** | 2 s |

**A restart of all 320 nodes on one machine misses its target with this profile**, although the check of P5 passed: the nodes share one disk and its CPUs
while they [load their data](slow-load-after-full-restart.md). At f1f18b1 it took 3.39 (3.91) s and **violated P5**;
[the change meant to correct that](restart-time.md#staggered-loads) is not verified. The other events were not measured with this profile.

## Command times

The time of each protocol command and CLI operation, and what each costs other clients. Everything ran on one virtual
machine with 32 AMD EPYC vCPUs, with five replicas a shard, at commit f1f18b1.
Operations has the times on separate machines.

### Protocol commands

```sh
go test ./test/timing -run '^$' -bench 'Large|Pipelines' -benchtime 250ms -count 3
go test ./test/timing -run '^$' -bench 'Small|WholeShard|WholeCluster' -benchtime 100ms -keys-per-shard 1562500
```

One caller repeats a command on an otherwise idle cluster, and the tables give its median time in milliseconds. Meanwhile
another connection reads from the same leader without a pause. *Other reads* is its p99, with each read weighted by its
duration. In runs this short, one stall of 3 ms decides that figure, so values below about 6 ms are not distinct.

#### Small inputs

One shard of 1.56 million keys, as with 100 million keys on 64 shards. One run.

| Commands | Go client | go-redis |
|---|---|---|
| `GET`, `MGET`, `EXISTS`, `STRLEN`, `TYPE`, `TTL`, `PTTL` | 0.14 to 0.16 | 0.14 to 0.16 |
| `SET`, `SETNX`, `SETEX`, `PSETEX`, `MSET`, `DEL`, `UNLINK`, `DELIFEQ` | 0.47 to 0.54 | 0.48 to 0.51 |
| `INCR`, `INCRBY`, `DECR`, `DECRBY`, `EXPIRE`, `PEXPIRE`, `PERSIST` | 0.50 to 0.59 | 0.50 to 0.57 |
| `DEBIT`, `CREDIT`; with go-redis also `FCALL` | 0.49 to 0.52 | 0.48 to 0.53 |
| `DBSIZE`, one `SCAN`, `HELLO`, `PING`, `ECHO`, `SELECT`, `READONLY`, `READWRITE`, `CLIENT`, `CONFIG GET`, `CLUSTER INFO`, `KEYSLOT`, `MYID` | | 0.11 to 0.14 |
| `INFO`, `COMMAND` | | 0.16, 0.18 |

On a TLS connection, `AUTH`, `HELLO ... AUTH`, `RESET`, `QUIT`, `MULTI`, `EXEC` and `DISCARD` take 0.15 to 0.33, and the handshake with `AUTH` 2.8.

#### Large inputs

One shard of 156,250 keys. Medians of three runs; other reads are those beside go-redis.

| Command | Go client | go-redis | Other reads |
|---|---|---|---|
| `MGET` of 100 keys | 0.17 | 0.18 | 0.4 |
| `MGET` of 4,095 keys | 1.4 | 1.8 | 2.0 |
| `EXISTS` of 4,095 keys | 1.2 | 1.3 | 2.3 |
| `MSET` of 100 keys | 0.61 | 0.61 | 0.4 |
| `MSET` of 2,047 keys | 2.6 | 2.8 | 1.2 |
| `DEL` of 2,047 keys | 2.3 | 2.4 | 1.3 |
| `GET` of 100 KiB | 0.17 | 0.18 | 0.5 |
| `GET` of 1 MiB | 0.78 | 0.71 | 0.7 |
| `SET` of 100 KiB | 1.6 | 1.3 | 1.2 |
| `SET` of 1 MiB | 10 | 8.0 | **8.9** |
| `MGET` of 15 x 1 MiB | 9.6 | 9.9 | **8.2** |

| Pipeline of 1,000 commands, go-redis | Time | Other reads |
|---|---|---|
| `EXISTS` of one key | 0.77 | 0.7 |
| `SET` | 3.9 | 1.1 |
| `SCAN ... MATCH ... COUNT 1000` | 186 | 0.5 |
| `INFO` | 26 | 2.2 |
| `COMMAND` | 57 | **17** |
| `MGET` of 100 keys | 23 | **6.9** |
| `MSET` of 100 keys | 47 | 4.2 |
| `GET` of 100 KiB | 43 | 5.8 |

A command runs on the node's event loop without interruption. Where reads must stay within 2 ms, keep a command to about
100 keys and 100 KiB, and the replies of one pipeline to well below a megabyte.

#### Whole shards and clusters

Each cell is the Go client, then go-redis. One run.

| Operation | 1 shard, 1.56 million keys | 64 shards, 10 million | 256 shards, 10 million |
|---|---|---|---|
| `DBSIZE` of all shards | 0.17; 0.42 | 1.8; 4.8 | 5.5; 86 in two calls |
| `SCAN` of all keys | 1,308; 1,176 | 468; 358 | 803; 580 |
| `SCAN` with a `MATCH` that no key meets | 813; 788 | 286; 253 | 540; 287 |
| `CLUSTER SLOTS`, `SHARDS`, `NODES` (go-redis) | | 0.33, 0.97, 0.16 | 0.94, 3.6, 0.20 |
| `client.Dial` | | 0.93 | 2.7 |

`ScanKeys` yields all keys to one goroutine, while the go-redis benchmark consumes each shard on its own.

Keys that expire together are gone at once, and their memory is freed in the background. The index keeps its size: an entry
of 8 bytes and its share of the empty ones, below 20 bytes in all, for each key that the shard once held. `-bench MassExpiry` times the freeing.

### CLI operations

```sh
benchmarks/run.sh build
benchmarks/cli.py --tls
benchmarks/cli.py --keys 100000000 queries leaders restart backup recover restore
```

64 shards without load. Each cell is the wall time in seconds and, in parentheses, the CPU time of the command itself.
One run each. An empty cell was not measured.

| Operation | 10 million keys, TLS | 100 million keys |
|---|---|---|
| `version`, `help`, `completion`, `config`, `chaos list`; with TLS also `certs` and `user` | 0.01 to 0.03 | 0.01 to 0.02 |
| `local`, until `ready`, on an empty directory | 1.9 | 1.6 |
| `local`, reopened after a clean stop | 10.5 | |
| `init`, from the start of the machines | 1.5 (3.0) | 1.1 (1.6) |
| `status`, `member list`, `recover` without `--force`; with TLS also `certs status` | 0.2 (1.1) | 0.1 (0.6) |
| `transfer` of one shard | 0.04 | 0.03 |
| `transfer --all` | 0.28 (1.6) | 0.20 (1.0) |
| `drain`, and `drain --undo` | 0.8 (2.9 and 3.3) | 0.7 (2.5 and 3.1) |
| `restart` of one machine | 2.8 (4.5) | 6.6 (5.6) |
| `restart --all` | 13 (16) | 34 (23) |
| `member replace`, `add`, `remove` of one node | 1.4, 2.5, 0.25 | |
| `member cancel`, `resume` | 0.26, 1.8 | |
| `member move` of one machine | 9.8 (16) | |
| `member grow` by one machine | 7.8 (13) | |
| `backup` | 0.71 (3.4) | 8.5 (28) |
| `backup verify` | 0.10 (1.5) | 0.46 (12) |
| `restore`, with its wait of 10 s | 13 (8.3) | 29 (24) |
| `recover --force` after three machines lost their data, with its wait of 10 s | 15 (7.5) | 35 (12) |
| `fault`, each subcommand | 0.02 to 0.20 | |

`chaos f3-machine --profile fast` takes 5.7 s, `check` of its result 0.06 s, and `demo` 42 s.

A reopened cluster is ready after 2 s, unless [a handover during the stop](restart-time.md#a-clean-stop-can-cost-an-election-timeout) makes a shard wait for one election timeout.

### Latency during a backup

The step `backup-load` of `benchmarks/cli.py --tls` runs the peak load of 400,000 reads/s and 25,000 debits/s twice: alone, and while one
backup follows another onto the nodes' disk. With 10 million keys and TLS, in one run of 10 s each:

| | Read p99, ms | Write p99, ms |
|---|---|---|
| Alone | 0.46 | 24 |
| With backups, on the followers' CPUs | 0.49 | 36 |

The command uses two to five cores (its CPU time over its wall time, above), and [delays clients](command-times.md#earlier-runs-during-a-backup) that share them. Run it on a host
without leaders or latency-sensitive clients, or confine it with `taskset`.

## Operations on separate machines

The load was `leasekv bench --driver client --read-rate 20000 --write-rate 1250`.

64 x 5 nodes with TLS on five virtual machines of 8 cores, with a round trip of about 2 ms, at commit cfb3e78.
Each figure is one run. The first seven rows ran under that load, and no request
failed. The longest read gap was 0.1 s with 10 million keys, and 0.26 s with 100 million. With those, a machine used up to 6.8 GiB of
memory and 4.6 GiB of disk. That light load leaves the logs short; storage.md has the size to plan for.

| Operation | 10 million keys | 100 million keys |
|---|---|---|
| `status`, `certs status` | 0.3 s | 0.2 s |
| `restart --all` | 16 s | 44 s |
| `drain` | 1.3 s | 1.4 s |
| `drain --undo` | 1.8 s | 1.9 s |
| `member move`, one machine | 9.5 s | 32 s |
| `backup` | 2.1 s, 311 MB | 15 s, 3.1 GB |
| `backup verify` | 0.3 s | 2.3 s |
| `restore`, with its wait of 10 s | 13 s | 29 s |
| `recover --force` after three machines lost their disks, with its wait of 10 s | 13 s | 38 s |
| One scrape of a machine's `/metrics` | 0.3 s | 0.3 s |
| `DBSIZE` on one shard | 2 ms | 3 ms |
| A whole `SCAN` of one shard with `COUNT 1000`, from Python | 1.2 s | 12 s |
| 20,000 keys of one shard with a TTL of 1 s: from the last `PEXPIRE` until all are gone | 1.00 s | 1.01 s |

## Maintenance under load

From `leasekv chaos SCENARIO --shards 64` with the default timing and the Go client, at commit cfb3e78 on an otherwise idle 32-vCPU
virtual machine, one run each: 64 x 5 nodes, 10 million keys, 400,000 reads/s and 25,000 writes/s.

| Scenario | Duration | Failed requests | Longest read gap | Gaps above 50 ms |
|---|---|---|---|---|
| `rolling-restart` | 51 s | 0 | 43 ms | 0 |
| `grow`, 5 to 10 machines | 34 s | 0 | 198 ms | 39 |

The gaps are those of the background load, in `run.json`. They include the lag of the chaos process, which [saturates its CPUs](failover-time.md).

## Recovery times of stock clients

The longest single call, retries included, in the worst of three runs with the default `election_timeout` of 10 s. No call failed.

| Library | Leader killed and not restarted | Leader cut off from its peers | Leader silent (`SIGSTOP`) |
|---|---|---|---|
| go-redis | 10.5 s | 10.2 s | 12.6 s |
| rueidis | 10.9 s | 10.1 s | 13.6 s |
| ioredis | 10.2 s | 10.2 s | 10.5 s |
| node-redis | 13.2 s | 10.9 s | 12.7 s |
| redis-py | 10.4 s | 10.4 s | 10.2 s |

Measured at commit 76c1594 on 2 shards of 5 nodes, over loopback on one virtual machine, with 20 calls a second from each library:

```sh
npm ci --prefix examples/clients/node
LEASEKV_TEST_PYTHON=/path/to/python go test ./test/stockclients -v -run Failover -measure-recovery
```

All libraries read and debit the same two cards. The test checks every reply against the replies before it, and that each
debit was applied once. Without `-measure-recovery` it uses a 1 s election timeout and asserts no time. A library that is
not installed is skipped, or fails the test if `CI=true`.

## Effect of one client on others

Allow a node about 1 GiB beyond its data for full buffers, and about 40 KiB more for each TLS connection. The kernel's receive
queues are bounded only by `net.ipv4.tcp_rmem` and `tcp_mem`.

`go test ./test/limits -run '^$' -bench ConnectionMemory -benchtime 1x -count 3` opens 5,000 connections, and reports the growth of the
leader's peak resident memory in KiB for each:

| Each connection has exchanged | Without TLS | With TLS |
|---|---|---|
| A request and a reply of 16 bytes | 0.4-0.6 | 17 |
| A request and a reply of 16 KiB | 17-18 | 47-56 |

The table shows the reads of one client while others load the same leader, as the range of three runs without TLS. The nodes and
the clients share an otherwise idle virtual machine of 32 vCPUs, at commit cfb3e78:
`go test ./test/limits -run '^$' -bench Overload -benchtime 1x` (4 minutes).

| Other clients | Read p99, ms | Leader's peak memory, MiB |
|---|---|---|
| 4 pipelines of `SCAN` or small `GET`s | 0.4-3.7 | 31-33 |
| 4 pipelines of 1 MiB `SET`s | 7.0-30 | 240-293 |
| 4 pipelines of 1 MiB `GET`s | 0.4-0.5 | 32-34 |
| 4 pipelines of 15 MiB `MGET`s | 1.2-2.6 | 76-91 |
| 4 that never read their 1 MiB replies | 0.5 | 204-205 |
| 2,000 that never read their 1 MiB replies | 1.0-1.6 | 114-141 |
| 2,000 that each send most of a 1 MiB request | 1.2-1.4 | 782-858 |
