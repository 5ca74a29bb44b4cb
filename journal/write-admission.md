# Admitting writes by their commit time

## Problem

A bulk load of 1 GB on 64 x 5 nodes with one disk, one connection a shard and no limit on the pipeline, had no fault and yet 830,000 of its
1,000,000 `SET`s ended `UNCERTAIN`. 26,000 got `OK`. There were two causes.

- **The limits were sizes.** A connection could have 4 MiB in the log and a shard 8 MiB. All shards together committed about 90 MB/s, so 64 x 4 MiB
  took 3 s, twice `request_timeout`.
- **A write that timed out stopped counting**, although it was still in the log. The next 4 MiB queued behind it, so the shard never recovered.

## Options

| Option | Verdict |
|---|---|
| Smaller fixed limits | Not built. A shard's rate is 100 MB/s alone and 1.4 MB/s beside 63 others |
| A long-term estimate of the rate | Not built. It is wrong by that factor when the others begin |
| **Window = 64 KiB + the size committed in the last `request_timeout` / 12** | Chosen (`replica/admission.go`). It doubles with each commit, and is minimal after an idle period. The slowest write takes 5 to 6 times the target, so a larger target has no margin |
| That alone | Failed two tests in simulated time, which the next two rows fix |
| **Add two round trips to the target** | With 160 ms a round trip carried 195 KB without it, and over 512 KiB with it. Rounds include no disk write. The least commit latency cannot serve as the base: it includes the queue of the other shards, so their targets would raise each other |
| **A load that needed no throttling keeps its rate up to `request_timeout` / 3** | When disk operations slowed to 100 ms under 1.6 MB/s, 301 of 500 writes were throttled without it, and none with it |
| Refuse beyond the window | Not built. A refusal fails the rest of a pipeline |
| **Stop reading the connection**, and admit waiting connections in rotation | Chosen. A sender with at most 16 KiB in flight may use a reserve instead, up to half of the commit rate |

With values of 1 MB the window is one write, and that is too much for 64 shards on this disk. Of 960 writes:

| Variant | `UNCERTAIN` | `TRYAGAIN` |
|---|---|---|
| The window alone | 55 | 455 |
| A random delay of up to 8 times the last write's excess latency | 18 | 135 |
| A delay that accumulates the excess over the target, three runs. In the simulator it left a slow disk idle for 57% of the time, against 19% | 0, 0, 6 | 14, 194, 177 |
| **A decaying sum of the excess over twice the target**, two runs | 10, 1 | 74, 32 |

## Result

A 32-vCPU machine that was busy with builds and tests, so the times are only indicative. The loader wrote `SET`s on raw connections without waiting
for replies. Other connections sent one `INCR` or `EXISTS` every 10 ms. The runs after the change span the variants of the delay, which affects only values above 64 KiB.

| Load | 84f4b83 | After |
|---|---|---|
| 64 x 5, 1 GB in values of 1,000 bytes: writes that failed | 973,662 | 0, 0, 0, in 12.0, 13.9, 12.3 s |
| `INCR` beside it: p99, ms | 1,501; 94% failed | 383, 434, 380; none failed. The p50 is 115 to 173 |
| `EXISTS` beside it: p99, ms | 12.7 | 1.3, 4.6, 13.3 |
| 64 x 5: 12 million values of 50 bytes; 1 GB of 4 KiB on 16 connections a shard; 1 GB of 250 KB | Not run | No failure, in 12.6; 14.8; 12.9 s |
| 1 x 5: 1 GB of 1,000 bytes; 100 MB of 30 bytes; 1 GB of 1 MB, s | 10.8; 6.1; 8.2 | 10.6; 5.8; 8.8 |
| Preload of `leasekv bench --keys 10000000` on 64 x 5, alternating, s | 6.3, 7.3, 5.8 | 6.2, 8.7, 6.0 |
| Peak load for 5 s: write p50, p99, ms | 10.6, 29 | 9.2, 22 |

With all disks of a shard stalled, a pipeline of 20,000 writes was answered after 1.5 s: 65 `UNCERTAIN`, and the rest `TRYAGAIN`.

## Timeouts count from the last progress

Values of 1 MB still failed in part. In a trace of the log writes, over half of their time was the wait for a new segment: up to 32 writes of zeros
in series, and then its listing. No window prevents that, because one write is enough. The timeout measured elapsed time, so it could not tell
a slow shard from a stalled one.

`request_timeout` now counts from the shard's last progress (`replica/write_progress.go`), for proposed, throttled and held writes. Progress is an applied entry, or
a majority of which each voter has synced the next entry or has completed an operation that its log write waits for. Followers report the age of their last such
operation. A voter behind the commit index does not count, because its catch-up may take any time. Counting commits alone would not help the first large write.

| Load, with values of 1 MB | Before | After |
|---|---|---|
| 4 x 5, `fault disk --all --delay 600ms`: failed writes of 24 | 24 | 0 |
| 4 x 5, `fault disk --all --stall`: longest wait for a reply, s | 1.56 | 1.53 |
| 64 x 5: `UNCERTAIN` or `TRYAGAIN` of 960 | 113, 282, 318, 651, 393, 510, 195 | 128, 0, 45, 100, 169, 184, 69, 113; with tracing 239, 236 |
| The same without CPU placement | 308, 345 | 10, 82, 50 |
| The same with placement, but without the delay between large writes, which we had hoped to remove | | 364, 491, 423 |

In all runs other jobs saturated the CPUs (load average 50 to 380), and the builds differ in unrelated changes. At most of the traced timeouts, three of four followers had
reported nothing for the whole timeout, and single disk writes took up to 3 s. On a quieter machine 287 of 960 still failed: one write for each shard is 320 MB on
one disk. So each 256 KiB of a write now extends the timeout by one `request_timeout`. Two runs then had no failed write, in 21 s each. The price is that a stalled
shard answers such a write, and those behind it, after up to 7.5 s.

The first version looped without end on a deposed leader with stopped clocks, which expired writes by overwriting their deadlines. Three of 3,000 simulator seeds found it.

With confirmed commits a write takes two round trips, and a link of 160 ms carried only 477 KiB in each. Commits that await their confirmation no longer count as backlog.

## What remains

- One disk operation, or a wait for the CPU, that exceeds `request_timeout` on a majority cannot be told from a stall.
- A disk whose commits take longer than the target even without a queue looks like a saturated one. A new load then gets little more than 64 KiB a commit.
- A small write is admitted at once beside a bulk load, but commits behind the window.
- With 4 million debits a second offered, the generator lagged by seconds on both builds, so we have no comparison for that overload.
