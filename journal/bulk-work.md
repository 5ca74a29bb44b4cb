# Bulk work beside small reads

## Problem

Each connection had a quota, but a small read still waited 40 to 440 ms at p99 beside clients that move megabytes
(`BenchmarkOverload`, fuzzing-and-limits.md). CPU profiles of the leader, and the times of the single stalls, showed why.

| Case | Evidence | Cause |
|---|---|---|
| `largest-mgets` | 84% in `sendto`, 11% copying | Each connection wrote all that its socket took, in every iteration. An iteration of 50 ms also counted as lag, which raised the quotas |
| `unread-replies` | 58% in `sendto`, 16% copying, 12% in `close` | Every new connection got a full quota and finished a 1 MiB reply. An eviction closed 32 MiB of send queues at once |
| `partial-requests` | 48% in `recvfrom`, 27% growing buffers | 128 reads of 32 KiB in an iteration, and the small read queued in epoll behind up to 2,000 ready sockets |
| Any new large buffer | Stalls of 38 to 119 ms, at the start and when the third client connected | The first touch of 15 MiB. Copying into mapped memory takes a few milliseconds |

The earlier guess, that copying a reply in one step was the limit, was wrong.

## Design

Work of 32 KiB or more is bulk work. The loop has three budgets of 256 KiB an iteration, for input, output and the building of
replies (`eventloop/bulk.go`). Connections wait for each in FIFO order, outside the epoll set. A deficit carries over, so replies are
built no faster than they are sent. A deferred read takes its values and checks the lease when it runs, so the lease rule is unchanged.

The steps, in order. These are single runs on a busy shared host, which show directions only: read p99 in ms.

| Step | `partial-requests` | `unread-replies` | `large-gets` | `largest-mgets` |
|---|---|---|---|---|
| Before | 42 | 52 | 1.7 | 272 |
| Input and output budgets alone. Replies piled up: 780 MiB with `large-gets` | 2.7 | 17 | 383 | 478 |
| A budget for replies, and a quota of 32 KiB while others wait for it | 2.1 | 5.9 | 216 | 211 |
| No new reply while the last is draining, unless the client has read nothing for 50 ms | | 5.1-7.5 | 2.4 | 43-94 |
| Drained buffers pass to the next connection; one close of a long send queue an iteration | | 3.9-4.8 | | 34-67 |
| Buffers above 2 MiB are mapped on another goroutine | | 3.0-5.1 | | 5.4-6.5 |

Waiting for the drain had been dropped before, because a client that writes its whole pipeline first waited for each quota. The
timeout now runs from the last progress, so that client waits once. `TCP_NOTSENT_LOWAT` and chained output buffers were not built.

## Result

Old and new alternately, range of three runs, without TLS. Four cases ran at a time, each on 8 CPUs of a 32-CPU virtual machine whose
host was busy. The generator stood still for milliseconds in the main load below, so the p99 figures include the host.

| Other clients | Read p50 before, ms | After | p99 before | After | Their reads/s before | After |
|---|---|---|---|---|---|---|
| `largest-mgets` | 5.7-16 | 0.19-0.25 | 165-327 | 3.2-4.4 | 75-106 | 98-126 |
| `large-gets` | 0.61-0.62 | 0.19-0.27 | 43-73 | 3.0-4.2 | 1,913-2,004 | 1,461-1,985 |
| `few-unread-replies` | 0.14-0.15 | 0.15-0.18 | 37-64 | 1.4-3.9 | 13 | 13 |
| `unread-replies` | 14-17 | 0.24-0.32 | 40-438 | 5.1-19 | 1,810-2,220 | 1,949-2,404 |
| `partial-requests` | 9.8-19 | 0.32-0.48 | 39-127 | 6.6-16 | | |
| `large-sets` | 1.4-3.1 | 1.6-2.6 | 13-105 | 18-127 | | |
| `scans` | 0.32-0.35 | 0.33-0.38 | 4.0 | 4.0-4.1 | 7,076-7,630 | 6,179-7,330 |
| `small-gets` | 1.3 | 1.3-1.6 | 5.7-6.2 | 6.2-7.1 | 3.2-3.4 million | 2.6-3.0 million |

`small-gets` does no bulk work except its reads, and its lower rate has no known cause. Two runs side by side on another host gave
2.7-2.9 million before and 2.8-3.2 after. The small-read path allocates nothing. It has gained a few comparisons, and calls to
`getQuota` and `isOutputFull`, which are no longer inlined.

`benchmarks/run.sh sweep leasekv 4000000`, six runs each: read p50 0.56-1.20 ms before and 0.62-1.01 after, on 14.5-17.9 and 15.6-17.1 cores. The p99
(2.0-19 and 4.3-34 ms) followed the generator's own lag, with 0.3 to 7.7 cores stolen, and shows nothing either way.

## Mistakes on the way

- **A lagging loop.** With `fault lag --delay 300ms` and 6,250 reads/s of 4 KiB, p99 rose from 0.6 s to 1.6 s in most runs. Each wait, for a drain,
  a buffer or another connection, cost whole iterations. A lagging loop now skips those waits, and its budgets grow by 256 KiB for each
  4 ms of lag. Ten runs of ten then had 0.61 s.
- **A refused write was overtaken.** The pause during a drain left a pipelined write in the socket until the 10 ms of the refusal had
  passed, and it then ran. A review reproduced that in 20 of 20 runs. The refusal now continues past a pause that overlaps it: 1 of 120 runs,
  against 31 of 99 before the budgets. An iteration longer than 10 ms can presumably still cause it.

## Large log batches

Beside `large-sets`, about 40% of the leader's samples on the event loop were the encoding and framing of log batches, most of them page faults. Entries
accumulate during a write, up to 32 MiB. Each such batch grew a new buffer by `append` and was copied into a second, in one step.

| Option | Outcome |
|---|---|
| Bound the entries of one `raft.Write` | Not built. A write's hard state, commit index and snapshot describe the whole log, so a partial write needs a new safety argument |
| Encode and frame batches above 1 MiB in `Executor.Run` | Storage left the loop's profile, but 7% of it was now GC assists that spun in `suspendG`. `slices.Grow` and `clear` of a whole buffer cannot be preempted |
| **The same with `make`, and clearing only the padding** | GC assists fell to 0.5% |

Three alternating runs on an otherwise idle 32-vCPU machine, 0511d96 against the change:

| | Before | After |
|---|---|---|
| `large-sets`: other reads' p99, ms | 12, 105, 33 | 7.5, 7.9, 7.5 |
| The same on 8 CPUs | 34, 12, 16 | 6.6, 8.2, 6.6 |
| Their p50, all six runs | 1.2-1.7 | 0.57-0.78 |
| `SET`s a second, all six runs | 219-261, median 256 | 229-253, median 239 |
| One caller's `SET` of 1 MiB, ms | 8.9, 8.6, 8.7 | 8.5, 9.3, 9.6 |
| Other reads' p99 beside it | 7.8, 10, 8.7 | 6.0, 9.9, 9.0 |

The two handoffs thus cost such writes about 7%. The simulator does not target this path; `large_batch_test.go` crashes the node at each of its steps.

## What remains

- Pipelines of 1 MiB `SET`s still exceed 2 ms. The loop spends 40% in socket calls, and most of the rest copying each value: into the input buffer,
  the request, the open batch, the entry and the table, and twice for each follower.
- One reply is still copied in one step.
- In quorum mode, the reads that one round confirms all run in the same iteration.
- The peak memory of `partial-requests` rose from 779-804 MiB to 841-871, and that of `few-unread-replies` from 190 to 208-240.
