# Several chunks of a slot move in flight

## Problem

The chaos scenario `resize-faults` never finished with the default timing. It was slow, not stuck: its delays make a commit take 0.8 s, and a move sent one chunk of 16 KiB for each commit. After ten minutes it was in step 5 of 8.

## Options

Larger chunks need no new request, but one chunk is applied at once, and delays the target's reads in proportion. Concurrent requests can arrive out of order, and a chunk is applied only after its predecessor. So one request carries a run of chunks, which the leader proposes in order.

| Run length | Result in `resize-faults`, on a busy host |
|---|---|
| In proportion to the rate, one for each MiB/s | No gain. The injected delay counts as congestion, so the rate stayed at its minimum, with one chunk |
| The rate times the last round trip, and half after an error | 50 KB/s. Admission refused the tail of each run of 16, and that error started the ramp again |
| **The same; a refused tail is no error** | See below |

One move of 5.9 MiB between two shards of five nodes, with `leasekv fault link --all --delay`, one run each on a busy host:

| Delay | a0636d5d | Now |
|---|---|---|
| 1 ms | 8.4 s | 3.8 s |
| 100 ms | 16 KiB in 0.82 s, so about 300 s (calculated) | 29 s |

With 100 ms, the target's admission window is now the limit, at about 256 KiB for each commit. The source still writes a whole snapshot first.

The scenario then spent over four minutes on deleting a source's copy, with 8 KiB of keys for each commit. While commits take over 20 ms, up to eight such steps are now in flight.
