# Tests on separate machines

## The network was the limit

The first run on five servers and one load machine, at peak load, gave a read p50 of 178 ms and a p99 of 2.1 s,
with the generator at 2 cores. The machines are joined by tunnels in user space, and the load machine's tunnel
thread was the bottleneck:

| Reads/s | Tunnel thread | Read p50 | Read p99 |
|---|---|---|---|
| 16,000 | 68% of a core | 2.5 ms | 9.7 ms |
| 50,000 | 91% | 4.4 ms | 18 ms |
| 100,000 | 99% | 22 ms | 62 ms |
| 200,000 | 91%, with 19% steal | 41 ms | 174 ms |

The first fault run used 100,000 reads/s all the same. It found no violation in 44 million answers, but read gaps
of over a second occurred in every phase, with or without a fault, so it could not time a failover. The run in
[first-release-checks.md](first-release-checks.md) uses 20,000 reads/s, and its gaps match the protocol: 3.3 s when a cut-off leader serves out its
lease, and one election timeout otherwise. Scaling was measured with as many load machines as servers.

## Read gaps with 4 cores

The run in [first-release-checks.md](first-release-checks.md) (commit f1f18b1) had servers of 4 cores. Most gaps are within 0.3 s of those at commit 1b7021c, in which 6,613 writes timed out. Two are not:

| Fault | 1b7021c | f1f18b1 |
|---|---|---|
| Power loss on all machines, restarted after 4 s | 6.2 s | 10.3 s |
| No majority for 25 s | 18.7 s; resumed within 1 s of the repair | 19.7 s; within 1.8 s |

The 10.3 s are not an election timeout. The former leaders released their leases, the nodes logged their starts over about 5 s, and the shards resumed one after another,
3 to 6 s after the supervisors' start. Starting 64 processes on 4 cores is the likely cause. These are single runs on different machines, so the share of the
[staggered loads](restart-time.md#staggered-loads), which only the later commit has, is unknown.

## Scaling

The first measurement (commit e6b9dcb, one run a point) timed `PING` in a closed loop on one connection. That hides queueing and sees one leader, so
the bench's read p99 was up to 27 ms above it. Since the script is an open loop over all leaders, the two agree until the tunnels saturate.

At the highest rate the script needs longer to find the leaders than the load lasts. It delayed the following runs, until the servers were stopped
during the third and its requests timed out. Those runs were discarded, and repeated without the script.

The p99 of a sync was at most 5 ms at the lowest rate and with saturated tunnels, but in some runs at 20,000 reads/s a server between 10 and 25 ms. There the disk
may add to the write p99; the two were not separated.

## Earlier operation times

At commits ad6a07a and 1bef306, with 100 million keys, against 1b7021c: `restart --all` 57 and 54 s, `member move` 43 and 37 s, `member grow` 74 and 66 s,
`backup` 14 and 20 s, `restore` 33 and 29 s, `recover` 61 and 46 s. The longest read gap was 1 and 0.34 s. These are single runs on different
machines, so the cause of the slower backup is unknown.

## Disks capped at 3,000 operations a second

This and the next two sections used five servers and one load machine of 8 vCPUs each, with 64 x 5 nodes, default settings and 25,000 writes/s. A server's steal was 0 to 1 core. No answer was wrong.
A UDP probe beside the load timed one round trip, and a debit's three in sequence: to a server, and twice from there to the fastest two of the other four. 84f4b83 needs only two.

100 million keys, no reads, runs of 60 s, p50 / p99 in ms:

| Build | Debit | One round trip | Three in sequence |
|---|---|---|---|
| 7d54a15 | 17.9 / 30.7 | 4.0 / 10.3 | 12.0 / 21.3 |
| 7d54a15 | 16.1 / 28.4 | 3.6 / 9.2 | 10.9 / 19.8 |
| 7d54a15 | 15.7 / 31.0 | 3.5 / 13.4 | 10.8 / 21.8 |
| 7d54a15, no cap | 18.4 / 32.5 | 4.2 / 10.8 | 12.5 / 22.9 |
| 84f4b83 | 42.5 / 89.1 | 3.2 / 9.0 | 7.2 / 15.7 |
| 84f4b83 | 43.0 / 89.1 | 3.0 / 9.0 | 7.2 / 16.6 |
| 84f4b83 | 43.0 / 89.1 | 3.0 / 9.5 | 7.1 / 17.7 |

The p99 is 9 ms above that of the round trips, and the target is 5. The cap is not the cause. 84f4b83 reaches it, but 7d54a15 makes 1,750 to 2,200 requests a second:
about 1,600 for the shared log, 85 for checkpoints, and 250 that the file system below the volume adds. Over 3 cores of each server are idle, and its tunnel takes 0.8.
A bare synced write beside the load takes 0.6 to 0.9 ms at the median, and 3.6 to 5.8 ms at p99.

Checkpoints and snapshots therefore got no I/O budget. But snapshots were rare, one in the cluster in the run that counted them, and catch-up under the cap was not measured.

Three changes were tried under the cap, with 2 million keys and one run of 13 s each. Each raised the median, so none was kept. The p99s cannot be compared, because the network was slow at times in the first run.

| Variant | Debit | Three round trips |
|---|---|---|
| Unchanged | 17.9 / 57.9 | 12.4 / 50.7 |
| A fixed batch interval of 2 ms | 21.0 / 37.9 | 15.4 / 27.3 |
| No follower's entries are deferred | 22.5 / 39.4 | 17.6 / 32.9 |
| No time between the shared log's syncs, which reaches the cap | 20.5 / 39.4 | 12.5 / 23.8 |

## Power loss with the shared log

Commit ddb5418, 10,000 reads/s, restarts without `--recover`. No request failed, and no acknowledged write was lost.

| Power loss on | Nodes that restored entries from the shared log | Nodes that had to recover | Longest read gap |
|---|---|---|---|
| All servers | 304 of 320 | 0 | 5.9 s |
| All servers | 311 of 320 | 0 | 5.7 s |
| All servers, `--workload authorize` | 314 of 320 | 0 | 7.0 s |
| One server | 58 of 64 | 0 | Below 0.14 s |
| Two servers, one right after the other | 120 of 128 | 0 | 0.16 s |
| One server, whose shared log was then deleted | 0 of 64 | 64, and all did | Below 0.14 s |

## Reads while a machine fails

Commit 7d54a15, 50,000 reads/s on 2 million keys through the endpoints, with a timeout of 2 s. The round trip was 6 ms at the median and 14 to 27 ms at p99; its median was 8 ms at 100,000 reads/s and 15 at 200,000.
One run had a fault every 22 s, so some machines led more than a fifth of the shards. None of 10.2 million reads failed. Each figure is one trial:

| Fault | Longest read gap, ms | Slowest read, ms | Leaders |
|---|---|---|---|
| Power loss | 85, 110 | 104, 115 | Elected after 10 s |
| Pause | 192, 123 | 322, 199 | Elected after 10 s |
| Partition | 118, 132 | 128, 158 | Elected after 10 s |
| 150 ms of delay and 5% loss | 94, 152, 117 | 154, 159, 120 | All moved after 3.3, 3.5 and 4.0 s |

Seven of nine gaps exceed the target of 100 ms. They began with the fault, while no probe to another server took over 27 ms, so the network does not explain them. The cause was not traced.

## Bugs

None in the product. One surprise: after `member grow`, a bench that was given `db1:7000` could not start, because
that node had moved to another machine. Give clients several addresses.

With TLS, `restore` and `recover` keep about one core of the operator's host busy while they wait (46 s of user time
in a run of 61 s). The cause was not profiled; a handshake for each status poll is the likely one.

## Which method found what

| Method | Bugs | Record |
|---|---|---|
| Simulator | 19 in Raft and the replica. The 7 that lost writes or gave wrong answers all needed an undeclared rollback at block level | bugs-found-by-the-simulator.md, split-vote-after-a-long-wait.md |
| Formal model | None | lease-model.md |
| Chaos tests | Slow loading after a full restart; a transfer that waited for its timeout; a lagging loop that fell behind its clients | slow-load-after-full-restart.md, transfer-won-by-another-node.md, event-loop-wait.md |
| Reading the code | 6, in operator commands and the Go client | bugs-found-by-review.md |
| Limit tests | 4 in the accounting of clients' memory, descriptors and time | fuzzing-and-limits.md |
| Independent audit | None | audit.md |
| Separate machines | None | This file |
