# Failover time

## Problem

At peak on 64 x 5, a transfer left a read gap of 36 ms at the median and 104 ms at worst (target 50), and a killed leader 212 and
304 ms (target 300). `leasekv chaos failover` fails over 16 shards at once. We split each gap at the times in the nodes' logs:

| Median, ms | Until the release | Until the campaign | Until it is won | Until the first read is served | Client |
|---|---|---|---|---|---|
| Transfer | 0 | 12 | 14 | 37 | 6 |
| Killed | 106 | 43 | 11 | 28 | 3 |

An election needs only two syncs in series and a few round trips. The rest was our own background work.

## Changes

48 trials a run, 2 million keys; median/worst in ms. *Wait* is the time in seconds for which the host withheld vCPUs during a run
of about 21 s. It disturbs the worst case badly, so the rows are comparable only at a similar wait.

| Variant | Wait | Transfer | Killed |
|---|---|---|---|
| Before | 45 | 80/199 | 204/330 |
| A: no CPU move during a handover; the crashed leader ranks last | 42; 87; 183 | 36/68; 44/135; 115/263 | 192/315; 315/531; 199/659 |
| A, load delayed 200 ms, CPU move delayed 20 ms | 18; 37 | 35/94; 29/49 | 174/256; 172/246 |
| A, load delayed, hint delayed 50 ms | 9; 161 | 23/37; 59/111 | 151/221; 295/515 |
| A, batch interval up to 18 ms | 8; 46 | 31/179; 34/106 | 183/374; 169/277 |
| All of them | 8; 9 | 20/33; 21/42 | 151/225; 168/228 |

- **CPU moves.** The old leader moved to the followers' CPUs while it still served, and the new one migrated before its first reply.
- **Hints.** The first winner's hint wakes all 320 nodes, mostly on the CPUs where the other elections run.
- **Load.** A restarted node reads its whole log, blank segments included, on the disk on which the voters sync.
- **Rank.** The crashed leader usually had the first rank, so everybody waited 25 ms for it.

The delays apply only on a shared host. We first blamed disk saturation, but a longer batch interval alone fixed neither worst case.

## The chaos process was most of the rest

Transfers still took 34/63 ms, and the other shards' read p99 rose from 3 ms to 7-17 ms. With a log line at the new leader's first
service, a transfer splits into 2 ms until the campaign, 6 until it is won, 5 until it serves, and 11-15 in the client. The chaos
process uses 7.5 of its 8 CPUs, so each network hop of the client queues, and one garbage collection (35 ms of marking) delays every shard.

`benchmarks/run.sh leader-changes` injects the same faults beside a plain `leasekv bench`. Three runs, 64 gaps each, 2 million keys:

| | Gap, median/worst | Other shards' read p99 | Generator's lag p99 |
|---|---|---|---|
| No fault | | 1.68; 0.87; 1.12 | 1.25; 0.53; 0.79 |
| 16 transfers each second | 23/57; 19/58; 16/45 | 2.40; 1.75; 1.36 | 1.74; 1.38; 1.12 |
| 16 leaders killed every 2 s | 168/221; 154/223; 142/215 | 2.78; 3.14; 1.78 | 1.98; 2.24; 1.26 |
| The same, restarting on the followers' CPUs | 171/245; 174/234; 177/233 | 2.86; 1.94; 1.38 | 2.02; 1.41; 0.92 |

The other shards' p99 stays within 0.2-0.9 ms of the generator's lag, against 0.3-0.4 without a fault.

| Change | Result | Kept |
|---|---|---|
| The client's reads take over the probe's socket | Median gap in chaos 30, 26, 30 ms before; 22, 27, 23 after. The worst cases, 54-71, did not improve | Yes |
| A collection before each round of chaos | Moves the harness's own pause out of the measured intervals | Yes |
| A restarted node moves to the followers' CPUs before it parses the cluster file | The last row: 0-0.4 ms less above the lag, but gaps up to 35 ms longer | No |
| A time slice of 200 us for leaders | Other shards' p99 was 0.4 ms above the lag, as without it | No |

## What remains

- A transfer needs two syncs in series on the shared disk, so its worst case follows the disk's: one election took 58 ms.
- About 95 ms pass before the release. Most of it is the kernel's teardown of the AIO context, which also keeps a write in flight
  from outliving the directory lock, so we left it.
- A deferred follower may rank first and cannot win, which costs 25 ms for each. Skipping its turn on seeing its older log was
  rejected without being built: two campaigns could then split the vote, which costs a second.
- Directly after a preload of 100 million keys, on a host with a wait of 550 s in 122 s, transfers took 407/1,872 ms, with single
  syncs of over 600 ms. Killed leaders, measured next, took 207/491 ms. Snapshots are the likely cause; pacing them was not tried.

## Data size and the exit of a killed leader

The kernel frees a process's memory after its AIO context and before it closes its files, which releases the directory lock. We timed a
small program from `SIGKILL` to the close of its pipe, seven times each, on a busy machine (indicative only). Median in ms:

| Resident memory | 10 MiB | 100 MiB | 1,000 MiB |
|---|---|---|---|
| Without an AIO context | 3 | 23 | 224 |
| With one | 78 | 93 | 300 |

So 100 million keys in 64 shards add about 20 ms, half of the difference between 166 and 209 ms, and **a node of more than about
600 MiB misses the target of 300 ms**. Nothing was changed. Huge pages would free faster, but [stall writes](key-table.md). Releasing the lock
before the exit has ended would let a write in flight outlive it. Collapsing settled memory into huge pages from another thread was not tried.

## Leaders killed faster than they load

With 100 million keys on a noisy host, killing each shard's leader every 2 s once delayed reads by 8 s. We guessed that the earlier leaders
were still loading. To test that, we ran one shard of 1.56 million keys at its share of the peak, with a sleep before each large read of a
file. Every 2 s, four times, we killed the leader if there was one, and we polled each node's role. One run each, on a busy machine:

| Sleep, ms | From a kill until that node has loaded, s | Most nodes loading at once | Read gaps, s |
|---|---|---|---|
| 0 | 0.9-1.0 | 1 | 0.15, 0.18, 0.14, 0.17 |
| 8 | 2.8-3.0 | 2 | 0.14, 0.20, 0.17, 0.15 |
| 20 | 5.3-5.6 | 3 | 0.14, 0.16, **5.48** |
| 32 | 7.8-8.1 | 3 | 0.13, 0.19, **8.14** |
| 20, with a kill every 6 s | 5.3-6.3 | 2 | 0.17, 0.14, 0.15, 0.17 |

The mechanism is confirmed: once loading takes more than two periods, the third kill leaves no majority. No read failed within its timeout of 30 s, and no
answer was wrong. We did not have the logs of the original run, which would need loads of about 8 s.

The gap is longer than we expected. In the fourth row a majority was loaded again 3.8 s after the third kill, and four nodes after 6.0 s, but
the election came only when the last had loaded. A restarted node votes once all voters have answered its restart check, or E after it has loaded,
and a loading node does not answer. Nothing was changed: that check protects against a volume that was rolled back, and the wait is within P5.

## The table before 1b7021c

At 68f37b0 unless stated. With the fast profile, a restart of all nodes then took 2.85 (3.30) s.

`benchmarks/run.sh failover`, run in parts with `--events`; 10 million keys, E = 10 s. In the first nine rows 16 shards fail at once, and
the steal was about 1.2.

| Event | Trials | Median | Worst | Target | Read p99 of other shards |
|---|---|---|---|---|---|
| Leadership transfer | 32 | 29 ms | 85 ms, **missed** | 50 ms | 9.3 |
| Leader killed and restarted | 32 | 176 ms | 304 ms, **missed** | 300 ms | 15 |
| A node with a high term returns | 32 | 30 ms | 58 ms | 100 ms | 23 |
| Follower killed | 32 | 15 ms | 22 ms | No gap, taken as 50 ms | 6.5 |
| Follower paused | 32 | None | 19 ms | The same | 5.4 |
| Follower cut off | 32 | None | None | The same | 3.1 |
| Replication paused for 2 s | 32 | None | None | The same | 2.6 |
| Leader paused | 32 | 10.04 s | 10.12 s | 10.5 s | 8.3 |
| An outage ends | 32 | 31 ms | 91 ms | 20 s | 3.3 |
| Leader's machine cut off | 20 | 3.20 s | 3.29 s | 10.5 s | 2.8 |
| Machine with all 64 leases cut off; commit cc1d2ab | 20 | 3.28 s | 3.43 s | 10.5 s | |
| All nodes killed and restarted; commit cc1d2ab | 20 | 5.88 s | 6.94 s | 20 s | |
