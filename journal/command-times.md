# Timing every command

[first-release-performance.md](first-release-performance.md#command-times) has the results. The comparisons here alternated two commits three times on an otherwise idle
32-vCPU machine, unless they say "busy machine". Such figures only guided the work.

## Measuring the effect on other clients

A command's own time does not show how long it holds the event loop, so each benchmark reads on a second connection.
That reader is a closed loop, in which a stall of 100 ms is one sample among thousands. Each sample is therefore weighted
by its duration. The weakness: in a run of 250 ms any stall of 2.5 ms is the p99, and the idle machine has those.

## Pipelines held the loop

One read of 32 KiB holds hundreds of commands, and all ran at once. The quotas in fuzzing-and-limits.md are the fix.
Other reads' p99 in ms, d4142d6 against 42cb802:

| 1,000 x | Before | After |
|---|---|---|
| `SCAN COUNT 1000` | 120, 120, 160 | 4.2, 3.8, 4.3 |
| `INFO` | 31, 32, 44 | 4.1, 5.4, 5.2 |
| `GET` of 100 KiB | 280, 220, 130 | 110, 97, 120 |
| `MGET` of 100 keys | 6.4, 11, 6.5 | 11, 11, 12 |

The last two are open. For large `GET`s the likely cause is the output buffer: it is one slice, and grows to 16 MiB by
reallocation when the client reads more slowly than the node writes. A list of fixed blocks would avoid that. Not tried.

In a wide `MGET`, cache misses in the index were 38% of the node's profile. Prefetching 16 keys at a time gave 2.8 and
3.0 against 2.2 and 2.2 ms at 1.56 million keys (busy machine). At 156,250 keys the idle machine shows no gain beyond its noise.

## The descriptor table stalled accept

On a node that received 4,500 connections one by one, connections 43, 107, 235, 491, 1,003, 2,027 and 4,075 each waited
9 to 21 ms (busy machine, two runs). Those are the doublings of the descriptor table, for which Linux waits for an RCU grace
period in a process with several threads. The node now grows the table once, at its start, on another goroutine.

The lead was a figure of 36 to 47 ms for other reads beside the first concurrent `CountKeys`, in five of five runs. That
figure itself is unexplained. It may be the same wait in the benchmark's process, where 32 dials then occupy all 32
processors. It did not recur on the busy machine.

## The Go client

| 64 shards, 10 million keys | Before (ms) | After | Change |
|---|---|---|---|
| `CountKeys` | 13.8, 13.2, 11.4 | 1.6, 1.9, 1.6 | 32 shards at a time |
| `ScanKeys` without a match | 10,700, 9,680, 9,010 | 310, 344, 320 | The same, and `COUNT 1000` for 256; not measured separately |
| `MGET` of 15 x 1 MiB, one shard | 186, 59, 68 | 20, 51, 42 | A pool of large read buffers, and the node sizes its reply first |

go-redis needed 6.5 ms for that `MGET`. A profile showed 46 MB allocated for each reply of 15 MiB. The read buffer doubled up to
that size (22% of the samples), often despite the pool, and the reply was then cloned (15%). The collector spent another 25% in
`suspendG`, presumably waiting for those copies, which cannot be preempted. Three changes followed, each for different rows:

- The reader predicts the reply's size from the first element's header, and a call keeps a buffer that its reply fills by more than half.
- `ScanKeys` decodes each page on its shard's goroutine instead of the consumer's. That allocates 575 MB instead of 410 for 10 million keys.
- A request is encoded into a buffer of its final size, and one above 256 KiB is written without a copy. This halves the allocation of a
  large `SET` but gains no measurable time. `Set` also converts its value to a string, which the benchmark does not include.

| Milliseconds | 52c4995 | 3cca19e | go-redis beside 3cca19e |
|---|---|---|---|
| `MGET` of 15 x 1 MiB | 24, 26, 61 | 10, 8.4, 7.6 | 11, 11, 7.6 |
| `GET` of 1 MiB | 1.6, 1.3, 1.3 | 0.83, 0.74, 0.75 | 0.74, 0.82, 0.75 |
| `ScanKeys`, 64 shards, 10 million keys | 1,333, 1,318, 1,327 | 840, 687, 681 | 693, 469, 410 |
| `SET` of 1 MiB | 8.3, 9.7, 9.6 | 9.2, 9.9, 8.6 | 8.2, 8.8, 7.7 |

Other reads beside our `MGET` did not improve: their p99 was 62, 17 and 32 ms before and 69, 21 and 68 after, against 12 to 21 beside
go-redis. In a run of 500 ms that is the one longest stall. Whether it occurs in the node or in the benchmark's process is not known.

## A TLS handshake for each poll

Only the monitor kept its admin connections. Now every idempotent request does, including the POST with which a backup polls
for its snapshot every 25 ms. Other requests get a new connection, because net/http does not repeat them if a kept one turns
out to be broken. `FindLeader` cancelled the followers' queries as soon as the leader had answered, which closes their
connections; it now gives them 20 ms. Medians in seconds, d4142d6 against 13beae1, 64 x 5 nodes with TLS:

| Command | CPU before | After | Wall before | After |
|---|---|---|---|---|
| `restart --all` | 38.7 | 11.6 | 13.7 | 12.7 |
| `restore` | 19.2 | 7.2 | 13.2 | 13.0 |
| `drain` | 6.3 | 2.5 | 1.44 | 0.90 |
| `backup` | 4.0 | 2.9 | 1.12 | 1.07 |

A wrong guess: that the supervisor's two handshakes a second explain the idle cost of TLS. It now polls the same two nodes
ten times in a row, and an idle `leasekv local` went from 0.27, 0.31 and 0.27 cores to 0.29, 0.28 and 0.24. Without TLS it uses
0.17. The rest was not profiled; the candidates are encrypted heartbeats and each node's check of its security files.

## Reads during a backup

The first runs gave a read p99 of 4 to 5 ms against 0.7, but the generator's own lag accounted for nearly all of it: the backup
command ran on the generator's CPUs. On the followers' CPUs it gives 0.8 to 0.9 ms. Making the command lower its own priority
to `SCHED_IDLE` was rejected without a trial: on a saturated host it would starve, and its copies time out after 5 s.

## Mass expiry

The benchmark first waited until nine tenths of the memory were free, and never ended: the index does not shrink. It now
waits for half. On the busy machine that took 8 s for 1.56 million keys, with other reads at a p99 of 0.4 ms.

## Earlier runs during a backup

At 42cb802 unless stated; each load lasted 4 to 8 s. In the second row the backup delayed the generator, whose own lag had a p99 of 3.4 to 4.7 ms.

| Keys | CPUs of `leasekv backup` | Read p99 alone | With backups | Write p99 alone | With backups |
|---|---|---|---|---|---|
| 10 million | The followers' | 0.65, 0.58 | **0.78, 0.91** | 26, 24 | 29, 36 |
| 10 million, TLS, commit 13beae1 | All (`--backup-cpus 0-31`), also the generator's | 1.87, 0.68, 0.69 | 5.3, 3.9, 4.1 | 26, 24, 25 | 34, 30, 29 |
| 100 million; the host withheld 4 to 6 vCPUs | The followers' | 2.4 | 3.9 | 30 | 57 |

## At 1b7021c

A pipeline of 1,000 `GET`s of 100 KiB fell from 315 to 60 ms, and other reads beside it from 110 to 12 ms. Several times rose: a `PING` from about 0.08 to
0.17 ms, a `SCAN` of one shard from 936 to 1,675 ms, and the operations on 100 million keys by about 30%. These runs were hours apart and not alternated,
so the host and the code are not separated. An [alternated closed loop](wake-up-coalescing.md#cost) on one shard showed no such rise.
Likewise `chaos rolling-restart --shards 64` went from 43 s and a longest gap of 31 ms at 68f37b0 to 55 s and 155 ms, and `grow` from 24 s and 133 ms
to 41 s and 238 ms, one run each.

### The code did not cause those rises

68f37b0 and c66261a, alternately on a fresh 32-vCPU machine after `touch-memory`. The timing benchmarks used go-redis, 1.56 million keys and `-benchtime 300ms`.
The rolling restart had 64 shards but only 2 million keys. The operations on 100 million keys and `grow` were not repeated.

| | 68f37b0 | c66261a |
|---|---|---|
| `PING`, ms | 0.091, 0.069, 0.063 | 0.073, 0.064, 0.070 |
| `GET` | 0.10, 0.11, 0.14 | 0.10, 0.085, 0.14 |
| `SET` | 0.69, 0.57, 0.55 | 0.66, 0.55, 0.54 |
| `SCAN` of one shard | 1,252, 955, 947 | 1,078, 1,030, 978 |
| The same without a match | 835, 665, 635 | 720, 688, 633 |
| Rolling restart: longest read gap of the load, ms | 131, 61, 45 | 59, 37, 40 |
| Its duration, s | 49, 49, 49 | 48, 49, 49 |
| Seconds for which the vCPUs waited for the host, in a run of 62 s | 119, 25, 4.9 | 32, 3.5, 0.8 |

The gap and the scans follow the last row, not the commit. In the quietest runs a full `SCAN` is 3 to 8% slower, which three runs do not establish.
