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
