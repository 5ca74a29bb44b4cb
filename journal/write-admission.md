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
| **A delay that accumulates the excess latency**, three runs | 0, 0, 6 | 14, 194, 177 |
