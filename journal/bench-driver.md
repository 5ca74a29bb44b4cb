# A generator that is not the bottleneck

## Problem

An open-loop generator's own lag is part of every latency that it reports. It must send 4,250,000 checked requests a second on 8 CPUs.

All figures are from runs of 3 to 4 s against 64 x 5 nodes on a 32-CPU virtual machine that other work kept busy (load average 70 to 130),
with the generator on CPUs 0-7 at a raised priority. Variants alternated. The figures rank the variants; they are not results of leasekv.

## Design

Each thread runs one event loop and owns whole shards, so a shard needs two connections and not two for each thread, and requests that
are due together share one send. There is no batching timer: a busier loop makes larger batches by itself. Shards are dealt out by
weight, because the busiest key alone has 6% of the load. Each thread draws only its own keys, from an alias table.

## Changes, each by itself

| Change | Load | Before | After |
|---|---|---|---|
| Load the checker's state for a whole batch in one loop, so that the cache misses overlap | ten times peak | lag p50 0.32, 0.29 ms | 0.18, 0.19 ms |
| Pin each loop to one CPU | ten times peak | lag p99 3.8, 3.7, 4.3 ms | 1.0, 1.0, 0.8 ms |
| The same | peak | lag p99 1.3, 1.0, 1.0 ms | 0.3, 0.5, 1.4 ms |
| At most 32 KiB in one send | bursts of 5,000 values of 4 KiB | read p99.9 35, 27, 29 ms | 6.1, 3.9, 4.6 ms |

Wrong guess: the 4 ms tail was first blamed on the other work alone. Pinning removed most of it with that work still running, which points
to two loops sharing a CPU. The first change was found with `perf`: after the kernel's wake-ups, the largest item was the function that
loads the floor. Without the raised priority, the other work left the generator 2 to 3 of its 8 CPUs and its lag reached seconds; the
report warns about such a run.

## Through the Go client

| Variant, at peak | Reads answered | Read p50 | Read p99 |
|---|---|---|---|
| A goroutine and a context for each pending request (at normal priority; two runs) | 26,000 and 83,000/s | failed | failed |
| `Submit`, paced by 8 goroutines | 400,000/s | 5.3 ms | 12.0 ms |
| `Submit`, paced by 2 goroutines (chosen) | 400,000/s | 0.31 ms | 2.2 ms |

The first variant never recovered once a backlog had formed. It remains for etcd, whose client only blocks. A pacer sleeps in a system
call and keeps its processor meanwhile, so one pacer for each CPU starves the client's readers.

## Three delays that the generator caused itself

- **No spare processor.** The driver raised `GOMAXPROCS` only if it was too low. After `--cpus 0-7` it still read 32, and the runtime
  lowered it to 8 a second later. A leader probe, which is a goroutine, then ran only when a loop was preempted: a trace showed steps of
  20 ms. Transfers had gaps of 57-62 ms at the median; with the value always set, 16-23 ms.
- **Mixed wait modes.** At 4,000 reads/s on four threads, lag p99 was 20 ms and read p99 39 ms. Some loops parked while others were in a
  raw wait, and only the monitor thread then polled for the parked ones. Below 10,000 requests/s for each loop, all now park: read p99 1.8 ms.
- **Gaps at the start.** The Go client dialed at its first request, and `chaos` started 576 clients and 64 compressors at time 0. Read
  p99 of the first half second was 86-170 ms. With the reads connected and those starts spread out, it is 8-11 ms.

## 10,000 connections at peak

Read p99 was 238 ms, and 22 ms at three quarters of peak. Without pipelining each request costs a send and a receive of its own, and
on loopback the sender also runs the receiver's TCP stack and wakes it. In a profile the generator's 8 CPUs were never idle, with 19% in
those wake-ups and TCP in most of the rest, while the leaders' CPUs were 16% idle. So the generator saturates first, but the nodes are close behind.
[Sharing the leaders' wake-ups](wake-up-coalescing.md) removed that saturation.

## Timing refusals

One connection has at most 4,096 requests in flight and a shard admits 16,384 writes, so the default load never saw a refusal: its
writes timed out in the generator's backlog. Eight write connections to one shard were not enough either, because the node reads only
as fast as it works. `--pipeline-depth` with 32 write connections provokes them.

## Ordinary pools

Through the routers, four CPUs sent about 150,000 unpipelined requests a second, and connections were split between reads and writes, which no application does.
`--pools` bypasses the routers: a request takes an idle connection of a random pool. Busy threads poll, so that a server's `send` wakes nobody.

Against a0636d5d at peak on 32 vCPUs, one run each of 3 s, with 2,000 pools:

| Connections | Generator CPUs | Answered | Lag p99, ms | Read p99 | Steal |
|---|---|---|---|---|---|
| 6,000, LIFO; FIFO | 8 | All | 1.2; 2.4 | 14; 13 | 1.5; 1.8 |
| The same | 12 | All | 1.0; 0.7 | 34; 25 | 0.8; 0.5 |
| 16,000 with TLS, LIFO; FIFO | 8 | 390,000; 337,000 | Over 1,500 | | 1.8; 1.2 |
| The same | 12 | 368,000; all | 541; 2.1 | 2,425; 96 | 0.3; 0.1 |

With TLS, 59% of the generator's time was in system calls, a quarter of that waking the servers, and 20% in `crypto/tls`. Its own code took 7%, so only more CPUs help.
The handshakes left the heap near its next collection, which is the suspected cause of the lag of 541 ms. The generator now collects after it has connected.
