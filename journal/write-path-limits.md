# What limits debits and CPU time

The targets that [pacing](service-pacing.md) does not reach, with their profiles. That file has the method. Each figure is from one run of 3 s on 64 x 5 processes, unless it says otherwise.

## Eight cores at peak

| Cores, through the Go client | Idle | Peak, paced | Peak, not paced |
|---|---|---|---|
| Gateways and services | 0.2 | 5.9 | 5.6 to 6.8 |
| 64 leaders | 0.2 | 2.3 | 2.2 to 2.7 |
| 256 followers | 0.5 | 1.6 | 1.4 to 1.8 |
| All, with the kernel's threads | | 10.2 | 11.6 |

The idle column began 1 s after a load, so it includes the closing of grants. Outside the kernel's switching and waking, no function has over 3% of any role's samples.

- **A leader** wakes 21,000 times a second for 25,000 debits, for about 105 us each. On 8 x 5 nodes at the same rate for each shard, 24% of that is sleeping and waking, 22% applying, 12% consuming the grant, and 5% waking the service. The rest is the other checks of an iteration, on cold caches.
- **A follower** runs 15 iterations a second when idle, of which 4 are heartbeats. A trace shows keepalives and probes of four peers, the disk probe and the check of its files. Each that makes an ordinary system call also wakes Go's monitor thread.
  A checkpoint every 9 s instead of every second saved 0.4 cores in one run and nothing in another. It was not kept, because rollback detection relies on recent batches.
- **A service's loop** spends half of its time in system calls, most of it sending to the four other machines.

So the nodes and the kernel take 4.3 cores, and even nodes without any chores would leave more than 8. That needs fewer processes than 64 x 5, or replies that the service computes.

## Eight CPUs

With the longest useful pacing, 6.5 of the 8 CPUs are busy, and on average 8 threads wait for one: 3.1 of gateways, 2.7 of leaders and 2.3 of followers. The read p99 is 2.5 ms and the debit p99 13 to 15 ms, against targets of 2 and 10.

| Stage of a debit | To the service | Behind the previous entry | Commit | Confirmation | Leader | Back |
|---|---|---|---|---|---|---|
| p50, ms | 0.3 | 0.9 | 1.7 | 0.8 | 0.5 | 0.2 |
| p99, ms | 1.2 | 4.9 | 4.9 | 2.2 | 1.9 | 1.2 |

Every stage waits for a tick and a CPU. Shorter ticks raise the load, longer ones the median, and [no scheduling policy helped](service-pacing.md#on-8-cpus).

## High rates

| Load | Followers | Of them, waiting threads | Leaders | Gateways | Commit, p50/p99 | Behind the previous entry | Debit p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| 200,000 debits/s | 4.4 | 22 | 3.9 | 8.2 | 1.7/4.9 | 1.2/4.9 | 12 | 1.2 |
| 50,000 authorizations/s and their captures | 7.5 | 81 | 4.3 | 6.2 | 2.2/5.5 | 1.7/6.1 | 14 | 0.5 |
| Ten times peak | 5.5 | 35 | 3.1 | 10.7 | 3.1/10 | 2.4/12 | 39 | 1.0 |

A write waits for the entry before it and then for its own, so its p99 is about twice that of a commit, which the sync's p99 of 3 to 5 ms dominates. Two entries in flight gave 12 ms against 12, for one more core.
A follower spends 5.5 us on a debit and 19 us on an authorization or capture. For debits, 42% of that is the apply, of which the change feed is about a fifth; page faults are 8% of the whole, and garbage collection 4%.

## Wrong guesses

**Permits expire because log time has too little slack.** That was the explanation for a sequenced share of 41 to 45% at high rates. We counted the reasons, and ran with permits that never expire:

| Followers | Sequenced, at 200,000 debits/s | Wake-ups of leaders for each entry | Debit p99 |
|---|---|---|---|
| Starved by a CPU plan that was later removed: 230 to 480 waiting threads | 84% | 5.8 | 1,540 |
| With enough CPUs | 99% | 1.05 | 12 to 13 |

Log time falls behind by the longest delay so far, so it finds its slack by itself, and was not changed. The count showed two other defects:

- Without any expiry, 50 writes a second were still declined. The service read its clock, and then collected a renewal with a later reading, whose age was negative. Such writes now wait for the next iteration. Its gain in latency is below the noise.
- Followers that answered 50 ms late made the leader request latencies, and it then had the service wake it for every answer. It now wakes only for the syncs that it times. With equally starved followers, a trial without any of those wake-ups had 1.2 for each entry.

**Syncs time out under load.** All timeouts were in the loading of the keys: 20 to 725 with 2 million keys, and 2,692 with 100 million. The measured loads had none, apart from those with starved followers.

**Muting delays cluster clients' debits.** Their p99 was 7.3 ms with and without it, so it stays.

## Snapshots of large shards

[Request IDs make snapshots due](restart-time.md#dense-logs-and-the-change-feed) about five times as often as their bytes would. We ran 200,000 debits/s on 16 shards of 1.56 million keys, which has the disk load of 64 such shards and a quarter of their period.
Each column is 6 s of one cluster, with a steal of at most 0.1. The read p99 stayed between 1.2 and 1.6 ms.

| Pace | | | | | | | | |
|---|---|---|---|---|---|---|---|---|
| 4 times the weight of the requests (kept) | Snapshots, MB/s | 5 | 94 | 218 | 343 | 257 | 131 | 131 |
| | Completed | 0 | 0 | 3 | 18 | 21 | 20 | 4 |
| | Debit p99, ms | 9.3 | 9.5 | 11 | 18 | 18 | 26 | 12 |
| That weight once, plus 4 times the log | Snapshots, MB/s | 7 | 159 | 389 | 353 | 111 | 15 | 151 |
| | Completed | 0 | 0 | 1 | 26 | 32 | 3 | 0 |
| | Debit p99, ms | 8.8 | 8.8 | 11 | 20 | 46 | 10 | 9.1 |

The smoother pace gained nothing and was removed. The p99 follows the completions, not the written bytes. A completion deletes the previous snapshot, and this file system is mounted with `discard`.
On a busy host, deleting five files of 100 MB a second raised the share of time that a small sync loop spent in syncs above 5 ms from 5-8% to 16-20%. Truncating them in steps of 4 MB left 12-17%, and would break a reader of the file.
Overwriting the previous snapshot's file, or a mount without `discard`, should avoid the cost; neither was tried. At peak, 64 shards complete an eighth as many snapshots a second, first after about 20 minutes, which no run reached.
