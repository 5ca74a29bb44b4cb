# The machine service on separate machines

The [machine service](machine-service.md) became the default after tests with processes on one host. Three questions need separate machines:

1. Does every acknowledged write survive a power loss of one, two and all five machines under load with open grants, and does the cluster return without an operator?
2. With each disk limited to 3,000 operations a second, what are the debit p99 and the failures, with and without the service?
3. With `--profile fast --zones 3`, does a read or debit miss its 2 s deadline when a zone of two machines is cut off or loses power?

## Method

Commit 5104faf8 ran 16 x 5 nodes without TLS on five virtual machines of 4 cores, with data and identity files on ext4. A sixth, of 8 cores, sent 100,000 reads/s and 6,250 debits/s
through the Go client, on 2.5 million keys (1 million in the second power loss run). Tunnels in user space joined the machines, and steal time was high, so the latencies compare only with each other.

A power loss killed the processes without closing their connections, and dropped the unsynced writes of the data volume. The kernel and its boot ID stayed.
To emulate a reboot, the product's directory in `/dev/shm` was deleted before the supervisor started again, 3 to 6 s later.
**`O_DIRECT` writes survived, no block was torn, and any sync saved all renames.** The logs use `O_DIRECT`, so these runs test the replay and the loss of buffered data, but would not reveal a missing sync of a log.

## Power losses

No check found a lost write or a wrong answer, and every shard returned once the supervisors had started. `leasekv chaos observe --driver client` ran twice:

| Profile | Power losses | Checked answers, keys read back | P1, P2, P7 | P4, P8 |
|---|---|---|---|---|
| Default | One machine; two; all five, three times | 15.1 million, 243,298 | **Inconclusive** on 3 of 640 sampled keys | Passed |
| `fast`, three zones, limited disks | All five, twice; two, and the rest 5 s later | 9.3 million, 138,800 | Passed | Passed |

In the last sample before each loss, `leasekv_service_open_grants` was 16 on every affected machine, except once 3 on one machine. After the first run's last loss, 65 of 80 nodes logged a replay of the shared log.

| Power loss | Slowest read | Slowest debit |
|---|---|---|
| One or two machines, default profile | Below 1.5 s | 10.2 s |
| All five, `/dev/shm` deleted (five times, both profiles) | 13.6 to 15.1 s | 13.8 to 15.1 s |
| All five, `/dev/shm` kept (once) | 8.2 s | 8.2 s |

No request reached its timeout of 20 s. After the first run, `status` warned of [saved writes](../docs/repair.md#saved-writes) on nine nodes, and does so until an operator deletes the files.

### The inconclusive keys

The search exceeded its minute on three registers of one shard. One `READONLY` probe connection had delivered 817 replies at once, up to 15.5 s late, so these reads overlapped hundreds of writes.
The keys had no uncertain write, and each write returns its predecessor's unique value, so only one order of writes is possible. A separate script checked all their answers against that order and real time.
It found no violation, and reported a planted stale read on each key.

Seven more of the 80 `READONLY` connections stalled at the same election, until the next power loss 15 s later. In the second run, five stalled for the prober's timeout of 6 s.
The first guess was a read that the node never resumed. But the late replies hold the values of the times at which they were requested, or of the election, so that node had executed them on time.
The stalls begin when the client sends its backlog of over a million requests, and 14 s fits six TCP retransmissions with backoff. Packet loss in the tunnels is thus likely,
but no TCP counters were recorded, and it does not explain why the other probe connections waited at most about 4 s. A [later test](growth-on-separate-machines.md#stalled-connections) refuted that guess.

## Limited disks

Six alternating runs of 20 s had deadlines of 2 s. No request failed. With the service, every sample showed 16 open grants.

| Run | Service | Debit p50, ms | Debit p99, ms | Read p99, ms | Servers' steal time | Generator lag p99, ms |
|---|---|---|---|---|---|---|
| 1 | On | 13.2 | 29.7 | 16.4 | 2 to 23% | 1.8 |
| 2 | Off | 22.3 | 62.0 | 20.5 | 5 to 35% | 0.8 |
| 3 | On | 12.8 | 36.9 | 16.9 | 4 to 36% | 0.9 |
| 4 | Off | 18.9 | 33.8 | 14.1 | 2 to 10% | 2.0 |
| 5 | On | 8.7 | 19.5 | 10.0 | 3 to 15% | 0.8 |
| 6 | Off | 17.7 | 34.8 | 16.1 | 1 to 10% | 2.3 |

The service lowered the median in every pair. The p99s overlap and follow the steal time, so these runs do not establish the size of that gain.
With the service, the disks of machines with little steal time reached the limit, at 2,930 to 2,995 writes/s. Without it, none exceeded 2,170.

## Loss of a zone

None of 12.0 million reads and 750,618 debits missed the deadline, in one run of 120 s with five faults, and no answer was wrong. The disks had no limit.
Steal time was 48% on one server and 4 to 10% on the others, and the generator's lag p99 was 1.5 ms. All grants were open before each fault.

| Fault of two machines | Slowest read | Slowest debit |
|---|---|---|
| Cut off from peers and the client for 8 s (twice) | 0.80 and 0.97 s | 1.33 and 1.12 s |
| Cut off from peers only | Below 0.4 s | 1.20 s |
| Power loss (twice) | Below 0.4 s | 1.10 and 1.25 s |

After these power losses, the machines answered with resets. One that stays silent corresponds to the first row.
