# Roofline of a debit

One 32-vCPU virtual machine at 2.6 GHz, 64 x 5 nodes, 25,000 debits/s, at most 1 million keys, single runs of 2 to 3 s. CPU time and context switches are sums of
`/proc/PID/task/*/schedstat`. The machine has no hardware counters, so profiles sample `cpu-clock`, and cycles are time multiplied by the frequency.

## One entry

| Resource | Minimum of this protocol | a048044 | With shared logs and home CPUs |
|---|---|---|---|
| Syncs | 3, which other shards can share | 3.3, each about 2.8 disk requests | 0.25 flushes |
| Peer messages | 8: append, answer, commit and answer, for 2 followers | 8, and about 1 for deferred followers and heartbeats | 8, or 6 if the next entry carries the commit |
| Wake-ups | 9: 3 on the leader and on each follower | 14 | 11.5, and 1 in the log writers |
| System calls, estimated from the code | About 30 | About 170, of which half read a clock | Not counted |
| CPU time | 0.15 ms at the skeleton's 16 us a wake-up | 1.6 ms, or 4.1 million cycles | 0.54 ms, and 0.10 in the log writers |
| Entries a second | 15,000 to 20,000 for 5 ms | 3,200 to 3,900 | 17,900 |

The entries of the last column hold a fifth as many debits, and follow each other sooner, which keeps caches warmer. At 3,900 entries a second on 6 CPUs, an entry takes 0.96 ms, and 0.21 in the log writers.

## One wake-up

The same code takes 45 us on a leader that wakes 3,700 times a second, 110 us on a node that wakes 200 times, and 200 us on an idle one. The profile is flat, so the cost is
presumably cache and TLB misses. Shares of the samples with debits alone and shared logs, on a host that was also compiling:

| Part | Leader | Follower |
|---|---|---|
| Sending, with the receiver's TCP and the interrupt that wakes it | 19% | 15% |
| Waiting and context switches | 15% | 17% |
| Receiving | 9% | 3% |
| Applying | 6% | 15% |
| Go's scheduler and monitor thread | 3% | 10% |
| Lease clocks | 3% | 2% |
| `members.processChanges`, checksums | Under 1% each | Under 1% each |

## What each change gained

Even and odd shards of one cluster ran different variants at once, with uniform keys and an interval of 16 ms, so that the host's noise affected both alike.

| Change | CPU time of leaders | Of followers | Kept |
|---|---|---|---|
| [Raw wait while the monitor thread sleeps](event-loop-wait.md#a-raw-wait-without-the-monitor-thread) | -11% | -6 to -11% | Yes |
| No timer expiry in vain | -3% | -2% | Yes |
| Heartbeats and deferred entries share wake-ups, with a deferral of 250 ms | -3% | -8% | Without the longer deferral, which the simulator's catch-up check refused |
| Program text in shared huge pages | -3% | +2% | No |
| The Go heap in huge pages too | -6% | -1% | No: it needs up to 10 MiB a node |
| Writes wait in their socket (consecutive runs, for each entry) | -23% | | Yes |
| [A home CPU for each shard](cpu-placement.md#a-home-cpu-for-each-shard) (likewise) | -31% | -32% | Yes |

Wrong guess: huge pages would matter under nested paging. The host probably backs them with small ones.

Not built: lease clocks through the vDSO, worth at most 3%, and hiding a majority's first answer from the leader, worth about one cheap wake-up in twelve.

## What limits us

| Load | Read / debit p99, ms | Limit |
|---|---|---|
| Peak on 24 CPUs | 1.0-1.1 / 6.5-6.7 | 18,000 entries a second take 11 cores, the endpoints 4.7 and the log writers 1.8. A node waits 0.1 ms for its CPU on average, and an entry has six such steps in series |
| Ten times peak | 2.0-2.5 / 33-35 | Entries are [spaced](write-batching.md#a-floor-for-hosts-that-are-busy-with-reads) to protect the reads. The generator's CPUs are never idle |
| Peak on 6 CPUs | 3.8-18 / 45-68 | The endpoints take 1.4 cores and the log writers 0.5. The nodes take 3.4 for 2,100 entries a second; 25 ms needs about 3,500 |
| Ten times peak on 256 shards | 215-1,409 / 152-754 | 6,000 to 7,000 entries a second take 12 to 14 cores. The median shard has a read p99 of 12 to 29 ms; why the worst has 1 to 2 s was not traced |

These are from two to six runs of 3 or 4 s on a warm cluster. The first seconds of a load are worse: on 256 shards, up to a tenth of those reads time out.
