# Growth and sequencing on separate machines

Plans, slot moves, the archive and [sequencing](sequencing.md) were tested with processes on one host, where a partition and a power loss are simulated by the product's own hooks. Four questions need separate machines:

1. Does growth from 5 to 15 machines in three zones, with a zone lost midway, pass the history checker, and does the plan finish by itself? Does a payment miss its deadline of 2 s?
2. Does a resize survive the power loss of a machine, and can the archive restore it?
3. With sequencing, does every acknowledged write survive a power loss of one, two and all five machines, also with disks that are limited to 3,000 operations a second?
4. Is TCP retransmission the cause of the [stalled `READONLY` connections](service-on-separate-machines.md#the-inconclusive-keys) after a full restart?

## Method

Commit 88e04253 ran 16 x 5 nodes on virtual machines of 4 cores, joined by tunnels in user space with an MTU of 60,000 bytes. One machine of 8 cores ran `leasekv chaos observe --driver client` and the archiver.
Steal time was 2 to 39% on the servers and about 10% on that machine, so the latencies are upper bounds. A power loss is that of the [earlier test](service-on-separate-machines.md#method), with `/dev/shm` deleted:
**`O_DIRECT` writes survived, so a missing sync of a log would go unnoticed.**

## Power losses with sequencing

Five machines served 100,000 reads/s and 6,250 debits/s on a million keys. P1, P2, P4, P7 and P8 passed in every run, and no request of the background load reached its timeout of 20 s.

| Cluster | Power losses | Checked answers, keys read back |
|---|---|---|
| Default profile | One machine; two; all five, three times | 24.9 million, 276,564 |
| The same cluster | All five, twice | 11.0 million, 157,693 |
| `fast`, TLS, three zones, 3,000 disk operations a second | One; two; all five, twice; two, and the rest 6 s later | 21.5 million, 251,695 |

In the third run, every sample before a loss showed 16 open grants, and sequenced writes on at least three machines. The others had restarted shortly before, and had sequenced nothing since.

## Growth from 5 to 15 machines

The third cluster, without the disk limit, got 4 million keys, 50,000 reads/s and 4,000 debits/s. A second generator sent 5,000 reads/s and 2,250 authorizations and captures a second, with deadlines of 2 s.
`member grow --parallel 2` added ten machines, for five in each zone, and its command ended after 8 s. Then one zone was cut off from everything, lost power, and returned after 41 s. Later the zone that had led the configuration group was cut off for 20 s.

The plan stood at step 17 of 180 during the first fault, and finished by itself within 142 s of its start. The checker passed 13.1 million answers and 439,087 writes of sampled keys.
None of 472,776 payments and 1.05 million reads missed its deadline: the slowest took 1.28 s and 0.98 s. The generator's lag p99 was 1.9 ms.
`observe` probes only the nodes of its start, so the new nodes were checked through the Go client, and probed in the next run.

## Resizing

Under the same load, the 15 machines went from 16 to 20 shards and back with `--parallel 4`, in 59 and 37 s. Three machines lost power in turn for 8 to 10 s, first that of the configuration group's leader. One copy started again.
The checker passed 7.1 million answers. None of 258,195 payments missed its deadline; the slowest took 1.19 s, at a generator lag p99 of 7.1 ms. A slot paused for at most 81 ms.

The archiver ran through the growth and the resizes. Its lag stayed below 1.7 s once it was current, and the archive had no gap. Its export of 4.4 million keys and 8,643 holds equalled that of the cluster, apart from expiry times, which were not compared.

## Stalled connections

After most full restarts with the default profile, up to 20 of the 80 `READONLY` probe connections stalled, some for the prober's timeout of 31.5 s. The checker was killed at 32 GiB on the first history, which led to a [further reduction](history-checker.md#choices).
The verdicts above are from `leasekv check` with that reduction.

The earlier guess, packet loss, was wrong: `TCPTimeouts` did not rise on the client or the sampled servers during the stalls. `ss` showed the replies in the node's socket, which the kernel did not send:

    timer:(persist,116ms,0) mss:35840 snd_wnd:34816 notsent:379448 lastsnd:9448 lastrcv:12 rto:208

At the election, a node answers about 93 waiting probes at once, with 53 KB. The client's window was then open, but smaller than one segment, so the sender waited for its persist timer.
That timer was always close to its start value and never backed off, which suggests that each further request, one every 16 ms, restarted it.
A window below one segment needs segments of tens of kilobytes, which predicts no stall at an ordinary MTU. A plain TCP client and server with the same message sizes did not reproduce it, on these machines or on loopback.

## A second run, with an MTU of 9,000 bytes

Do the stalls disappear at that MTU, and do the power losses pass with the later changes to the service? Does the archive restore a cluster whose machines all lose power and disks under load?

Commit 24bfb5e0 repeated the first schedule of power losses on five new machines, with the default profile and 3,000 disk operations a second. Steal time was 4 to 6%.
The checker passed 24.9 million answers, and 277,815 keys were read back. **No connection stalled:** in three full restarts, the slowest `READONLY` probe was a refusal after 3.3 s. The commit and the disk limit changed together with the MTU.
The product is unchanged, because no link but loopback commonly has such segments. Whether a connection on loopback can stall in this way is open.

Then all five machines lost power and their directories, at 50,000 reads/s and about 11,000 debits/s. The archive lacked the last 0.11 s: 67,938 of one client's 67,975 acknowledged debits returned, including all before the time that `restore` named.
Repeated request IDs got their first replies. The restore of a million keys and 2.2 million IDs took 19 s, including an election timeout.
Two earlier attempts were invalid: one power loss also killed the recording client, and the next client reused that one's request IDs.
