# The machine service as a process

[Grants](machine-service.md) need a host: links between machines, a loop that never waits for the disk, and a choice of when to sync and whom to wake.
The targets at peak were a debit p99 of 5 ms and a read p99 of 1 ms on 8 cores. [The results](earlier-figures.md#the-main-load-of-040-020-and-010) miss all three; this file says why.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| The port of a link | `gateway_port`. A link starts with the byte 0xf5, which a client's loop peeks at before it passes the socket on | A new port, which every firewall would have to learn. A command, after which a TLS session could not change loops |
| The protocol | `node/transport`, with a hash of the machine's name as the node ID, and one frame for each machine and iteration | A second implementation of TLS, checksums, queue limits and redials |
| The incarnation in the handshake | That of most of the machine's nodes. Safety rests on the random grant IDs, so the check only keeps a leftover machine from evicting a link | That of the cluster file, which may be outdated |
| Threads | The log and the links have a loop of their own | One loop with the clients, as in the skeleton: together they take more than one CPU at peak |
| The log's label | A goroutine renews it beside the writes, before it is due | Renewing it on the loop, where it can wait for ext4's journal |
| A stalled gateway | The supervisor kills it after ten missed heartbeats | A deadline in time, which a paused machine would exceed on waking |
| A node on another file system | It keeps its own log | Refusing to start, which suited only an optional service |
| Injected faults | A node reports its faults, and the admin request waits until the service has them. The shared log gets the union of the nodes' disk faults | Closing the grant at each fault, after which no scenario would hit an open one |

## Trials

Single runs of 3 to 5 s on 64 x 5 processes and 32 vCPUs, in milliseconds. Three of the first five machines had a steal of 3 to 16 vCPUs for most runs, which are omitted. Rows compare only within a series.
Equal builds differ by about 1 ms in the debit p99 and 0.5 cores, so few of the differences are certain.

| Series | Change | Read p99 | Debit p50 | Debit p99 | Cores | Steal |
|---|---|---|---|---|---|---|
| 1: peak at the leader's gateway | No service, at the nodes | 0.82 | 11 | 24 | 18.5 | 0.0 |
| 1 | Grants without pacing | 3.1 | 2.3 | 7.9 | 14.7 | 0.1 |
| 1 | A tick of 200 us, and 600 us between syncs (chosen) | 3.6 | 3.2 | 9.5 | 13.0 | 1.0 |
| 1 | The same without CPU placement | 2.1 | 3.0 | 7.4 | 13.4 | 0.1 |
| 2: the same load | Separate CPUs for gateways (12), leaders (8) and followers (4) | 2.0 | 2.8 | 6.3 | 12.8 | 0.2 |
| 2 | One CPU for the leaders of each machine | 1.7 | 2.7 | 6.8 | 11.7 | 0.2 |
| 3: peak, routed, with pinned client loops | The chosen pacing, and CPUs reserved for the gateways | 1.26 | 2.6 | 6.1 | 13.1 | 0.2 |
| 3 | The same with a tick of 100 us and no interval | 1.20 | 2.1 | 6.5 | 13.3 | 0.1 |
| 3 | The same without pacing | 1.10 | 1.9 | 8.6 | 13.6 | 0.1 |
| 3 | A tick of 100 us, and no reserved CPUs | 1.38 | 2.2 | 7.2 | 13.8 | 0.4 |
| 3 | The same with scheduler slices of 0.3 ms for gateways and 0.7 ms for leaders | 1.23 | 2.1 | 6.6 | 13.9 | 0.1 |
| 3 | The same with nodes at nice 10 | 1.18 | 2.0 | 5.7 | 14.0 | 0.1 |
| 3 | The chosen settings, without the change feed | 1.23, 1.23 | 2.4 | 6.7, 5.9 | 13.0 | 0.0 |
| 3 | Shared reads without grants | 0.86, 0.80 | 9, 13 | 19, 24 | 15.3, 13.7 | 0.0 |

Pacing saves 0.5 to 1.7 cores and adds about 0.7 ms at the median. It also bounds a machine at 1,700 syncs a second; a disk with a limit on operations has not been tested.
It needs 6,000 records a second from eight nodes, so an idle or small cluster has no added delay.

- **One CPU for a machine's leaders** saves a core, presumably because they share warm code. It would cap their throughput, so it needs a placement that follows the load, which was not built.
- **CPU placement and coalescing stay.** Cluster clients still read at the nodes, and no run showed that they can do without them.
- **Huge pages for the executable** (`MADV_COLLAPSE`) worked on one host, but not on the benchmark's, and were removed. The commit "Map the executable with huge pages, and set the timer less often" holds them.
- **Unix sockets from a gateway to its own leaders, and fewer settings of the timerfd,** address 0.55 and 0.13 cores of the leaders' profile. Steal spoiled the runs that should have shown their own gains.
- **Followers' apply** takes about 3 us for each debit in a flat profile, and was not changed.

### High rates of writes

At 200,000 debits/s, leaders took 7.8 cores for 52,000 entries a second. A leader cannot tell that load from a hot shard at peak, so the service reports when its machine stores over 10 MiB a second, and leaders then keep fewer entries in flight.
Each cell is one run with 10 million keys: read p99, debit p99, the nodes' cores, and steal, which favours the last row.

| Entries in flight | 200,000 debits/s | Ten times peak |
|---|---|---|
| 4, on another machine with 2 million keys | 4.6, 20, 12.1, 0.1 | |
| 4 | 6.7, 29, 11.5, 2.4 | 89, 74, 10.6, 2.3 |
| 2 | 3.7, 23, 10.8, 1.1 | 38, 73, 10.3, 0.9 |
| 1 (chosen) | 1.9, 11, 8.6, 0.1 | 16, 35, 9.0, 0.0 |

Without the change feed, the first row had 3.3, 14 and 11.4. With it, the disk wrote 295 MB/s.

With files of 16 MiB, 270 grants were closed in two minutes of such loads, because the records without a checkpoint exceeded half a file. Machines with 64 nodes now have files of 32 MiB.
A run with 100 million keys then closed 8 that way, but also had 1,368 timeouts of 100 ms, at unrecorded times that include the loading of the keys.

### A closed `gateway_port`

With a firewall between the services, each new attempt of a route cost its timeout of 100 ms. On 2 x 3 nodes, the write p99 rose from 19 to about 100 ms, and reads of pending keys waited as long.
A leader's service now refuses a follower to which it has no link, so the leader uses its own socket at once. The write p99 is then 29 to 41 ms, against 12 ms with open ports in that run, and the slowest read takes 33 ms.

## Before and after

d18ef64, where the service was off, alternated with eb2b2b6 on one machine: three fresh clusters each, 10 million keys, 8 s for each load, every answer checked. Figures are median (worst).
The first run of d18ef64 had a steal of 0.4 to 2.6 vCPUs and a generator lag of up to 1.6 ms, and gives its worst values. The others had no steal and a lag of at most 0.61 ms.
The cores of d18ef64 are those of its processes; those of eb2b2b6 include about 0.9 of the kernel. The later build also records the change feed.

| Load | Read p99 before | After | Debit p99 before | After | Cores before | After |
|---|---|---|---|---|---|---|
| Peak, at the nodes before and routed after | 0.83 (2.62) | 1.12 (1.17) | 29 (29) | 5.9 (6.0) | 17.0 | 12.9 |
| Peak through the Go client | 2.00 (2.37) | 1.26 (1.33) | 25 (26) | 5.7 (5.8) | 15.8 | 11.1 |
| Peak at any gateway | 24 (38) | 3.0 (3.0) | 37 (44) | 8.1 (9.0) | 20.8 | 13.9 |
| Ten times peak, as the first row | 5.8 (55) | 11 (15) | 36 (57) | 45 (48) | 19.3 | 19.3 |

The service stays the default for its gains at peak, although ten times peak is slower.

## The limit

Cores in a profile of series 1, where 21,000 entries a second held 1.2 debits each:

| Part | Cores | Of which |
|---|---|---|
| Leaders | 4.45 | 42,000 wake-ups a second of 105 us: 1.35 for sleeping and waking, 0.55 for sockets, and the rest for cold code |
| Gateways' client loops | 3.7 | 2.3 for sockets |
| Services' loops and submitters | 2.6 | 0.75 for links, 0.35 for waking leaders, 0.4 for submitting writes |
| Followers | 1.4 | Idle nodes took 1.0 in all on another host |
| Kernel threads | 0.3 | |

A shard gets a debit every 2.6 ms, so batching within 5 ms saves few wake-ups. Eight cores therefore need a design in which a debit does not wake its leader twice.

A sync takes 0.5 to 0.66 ms at the median and about 3 ms at p99, as the loop sees it. Slow ones mostly hit all five services in the same millisecond, because they share one virtual disk, and remained without checkpoints.
That tail, on a median of 2.5 ms, accounts for the debit p99.

Wrong guess: grants would leave reads alone. The hottest key now has an entry almost every millisecond instead of every 16, so its reads often wait for a confirmation and for the leader to wake. That is the likely source of the added 0.4 ms in the read p99.

## Open

- With cluster clients at the nodes, the debit p99 is 14 to 27 ms on a median of 2.5 ms. Early runs had 6 to 7 ms. Suspects: the services' loops wait for a CPU, or a full pipeline mutes connections for up to 20 ms.
- A real power loss, and a disk limited to 3,000 operations a second, need separate machines and have not been tested.
