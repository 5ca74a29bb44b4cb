# One definition of health

**Problem.** With three of five disks stalled and no write succeeding, the page said "8 of 8 serving, 40 of 40 ready". "Serving"
meant a lease, and heartbeats renew a lease without touching a disk. The command, the probes, the page and the rules each had their own
conditions. With every machine stopped, no series remained for a critical rule to match.

This was first built in the unreleased 8973abf, on 0.2.0, and the figures are from there. The last section says what the port to 0.4.0 changed.

## Knowing whether a shard can write

| Option | Result |
|---|---|
| Count the nodes whose sync is pending | Not built. An idle shard has no sync, and the quorum rule would exist a second time, in PromQL |
| Each node writes a test file periodically | Not built. It wakes idle nodes, and tests neither the shared log nor replication |
| Each monitor queries the whole cluster in a scrape | Not built. Five times the queries, across machines |
| **A leader that is asked times one entry** | Covers the whole write path, with followers of any release. The verdict belongs to one node, so PromQL needs only "any node of the shard" |

Idle 4 x 5, three clusters of each build at once, 15 s, for each node. The builds are "Derive status, probes, page and alerts from one definition of health" and its parent.

| | Before | After |
|---|---|---|
| Nobody asks: wake-ups/s | 7.9-8.2 | 7.6-8.3 |
| Nobody asks: loop iterations/s | 5.6-5.7 | 5.6 |
| Scraped every 5 s: wake-ups/s | 12.2-12.8 | 10.9-12.7 |
| Scraped every 5 s: loop iterations/s | 6.1 | 6.6 |

So a scrape of an idle shard costs each node one sync and about 2.5 iterations. A stalled disk cannot be found without a write.
The other cost is that `leasekv status` queries twice and waits for deferred followers, and for 2 s if a disk is stalled.
On 64 x 5 it took 0.27-0.28 s when idle and 0.53-0.66 s at peak, and reported no problem in any of those nine calls.

## Naming the machine

A leader measures everything relative to itself, so it would blame four followers for its own clock or link. It now takes the median
clock rate as the truth, blames itself if all round trips are slow, and blames nobody while it hears no majority. A node without a leader has a problem but is not at fault.

The test matrix compares all four reports with a real read and write on every node, which it sends last, so that each fault must be found in an idle cluster.
It and a run under a real Prometheus, with a small tmpfs for each machine, showed these faults:

- A node that could receive but not send stayed ready, because a new leader never told a follower that it lags before its first response.
- The alert on nodes that are not ready named the two healthy survivors of a lost majority.

**Wrong guess: the kind of problem is a useful label of an alert.** A disk that takes 2 s for a write is slow in one scrape and stalled in the next, which restarts both timers. The kinds are now in an annotation.

A full disk ends the nodes, so their own free-space metric disappears when it matters. The supervisor reports it too, with the cause of the last crash.
The state of a shared process in `/proc` shows a pause but not a blocked loop. The supervisor now asks the loops, only when it is asked itself.

## Latency and hot keys

Reads of the fast path are counted, and timed together with the lag that the event loop already measures. Other requests have an arrival time already, and need one more
clock reading for each iteration. The wait in the socket is not included, which would need kernel timestamps on every `read`.

One key access in 64, at random intervals, is copied to a ring of 1,024 samples, which is counted only on request. A sketch would hash every key and need a timer to forget.
Recording cost 13 ns for each access while samples read the raw and boot clocks, and 2.7 ns with the wall clock (`BenchmarkRecordKey`, on a busy host).

Peak load on 64 x 5 with 200,000 keys, in alternating runs of 5 s on an otherwise idle host (steal 0.23 CPUs). The differences are within the spread of the runs.

| | Before | After |
|---|---|---|
| Read p50, µs | 194, 192, 178 | 198, 176, 192 |
| Read p99, ms | 1.04, 1.70, 1.14 | 1.02, 1.54, 1.63 |
| Cores of the nodes | 16.1, 16.5, 15.8 | 16.5, 16.2, 16.1 |

Key names are often card numbers. A `read-only` user could SCAN them, but that is also the login of Prometheus and of wall displays, which may reach only the monitor port. So names need `admin`, and stay off the page and out of labels.

## The port

- **No write probe.** 0.3.0 had meanwhile chosen the second option above: an idle node tests its disk, and a leader knows who is caught up. So a shard can write if a majority is caught up, a scrape writes nothing, and `status` asks once.
- **What can be lost** is one function of a shard's voters. `status` feeds it the reports of all nodes, and a scrape only the leader's.
- A disk is slow if its last two operations were, because one slow sync is common on a shared disk.
- The summary goes to standard error, and problems that only cost time stay out of the shards' rows, because scripts compare a row's last word with `ok`.
- The alerts of 0.3.0 keep their names, since routing rules refer to them.

On a busy host, `BenchmarkRecordKey` took 1.936, 1.872, 1.879 ns. `BenchmarkGet` at depth 16, in alternating runs, took 271, 264 and 266 ns before the sampling and 288, 303 and 269 ns with it;
at depth 1 the order was reversed (315, 405, 433 against 247, 371, 369). Peak load was not measured again.
