# Sequencing in the service

## Problem

At peak, leaders took 4.45 of 11.1 cores, because each debit woke its cold leader twice, for 105 us each ([the profile](service-process.md#the-limit)). The target is 8 cores.
[The manual](../docs/internals/sequencing.md) states the rules of the design that removes the first wake-up and the leader's sockets.

## Design

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who may append | Both. The leader revokes the permit with one atomic addition, and submits the next behind its entry | Closing the grant before the leader appends, as in the model: every tick, expiry or `SET` would cost a checkpoint and a new segment |
| Which writes | Those with a request ID, so a dead service costs a resend | All: a killed gateway would leave other machines' plain writes `UNCERTAIN` |
| The way to the leader's machine | The read link, whose system calls they share | The links between services, which the Go client cannot use |
| Order within a slot | A stream that ends at its first failure | One write of a slot at a time: by calculation, a fifth of the hottest key's debits would wait for a second commit at peak |
| Log time | The service extends the leader's last reading, only as far as the leader itself would | The permit's own time, or the limit once that is reached: log time later gains the difference, and holds expire early |
| Admission and memory | No permit unless the leader would accept every write, and a window within its smallest | A second implementation of the leader's decisions |
| Pending keys | The service marks a write's slot when it commits | Marking at the append: reads of a hot key would wait for unrelated entries |
| Timeouts | Only the sender has one | Timers in the service, which has none |

## Measurements

64 x 5 processes on 32 vCPUs, 2 million keys, every answer checked. Each row is one run of 3 s after 1 s of warm-up, on a cluster that was less than a minute old. Equal runs differ by about 1 ms in the debit p99.
*Leaders* are the 64 busiest nodes. *Sequenced* is the share of the debits, including the warm-up. The generator's lag was at most 0.8 ms.

| Load | Sequencing | Read p99 | Debit p50 | Debit p99 | Cores | Leaders | Followers | Gateways | Sequenced | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| Peak, Go client | Off | 1.66 | 2.6 | 6.6 | 11.6 | 4.5 | 1.3 | 4.9 | | 0.1 |
| | On | 1.47 | 2.9 | 5.9 | 9.6 | 2.3 | 1.3 | 5.1 | 96% | 0.0 |
| Peak, any gateway | Off | 3.3 | 3.7 | 7.9 | 14.6 | 4.3 | 1.3 | 8.1 | | 0.2 |
| | On | 2.6 | 4.0 | 9.3 | 12.5 | 2.2 | 1.4 | 8.2 | 95% | 0.2 |
| 200,000 debits/s | Off | 2.2 | 5.1 | 12 | 16.0 | 5.3 | 3.7 | 5.9 | | 0.7 |
| | On | 1.9 | 4.9 | 11 | 15.8 | 4.7 | 3.7 | 6.6 | 45% | 0.3 |
| Ten times peak | Off | 11 | 8.3 | 20 | 19.2 | 4.9 | 4.6 | 8.8 | | 0.6 |
| | On | 11 | 7.9 | 36 | 19.2 | 4.5 | 4.6 | 9.6 | 41% | 0.2 |
| Peak on 8 CPUs, directly after loading the keys | Off | 43 | 18 | 111 | 7.9 | 3.0 | 2.2 | 2.3 | | 0.0 |
| | On | 26 | 16 | 57 | 7.8 | 2.5 | 2.2 | 2.8 | 45% | 0.0 |

Sequencing halves the leaders' time at peak. It adds 0.3 ms at the median, presumably because a reply waits for the ticks of two more loops.

| One change, routed peak | Read p99 | Debit p50 | Debit p99 | Cores |
|---|---|---|---|---|
| None: a tick of 200 us, 600 us between syncs, 4 entries in flight | 1.20 | 2.8 | 6.9 | 11.2 |
| 2 entries; 1 entry | 1.28; 1.09 | 3.0; 3.3 | 7.6; 7.5 | 11.3; 10.5 |
| No tick | 1.06 | 2.2 | 5.9 | 11.2 |
| 100 us and 400 us | 1.14 | 2.3 | 6.1 | 11.4 |
| 300 us and 600 us; 300 us and 900 us | 1.30; 1.30 | 3.1; 3.2 | 6.3; 6.9 | 10.2; 9.9 |
| On 8 CPUs: 1 entry; 400 us, 1 ms and 2 entries | 7.9; 7.0 | 6.3; 6.3 | 26; 19 | 7.5; 7.5 |

Single runs justify no other limit of entries. The last row also had a cluster that had settled, so it does not compare with the first table.

**Wrong guess: a healthy leader keeps its permit under load.** At high rates, less than half of the debits were sequenced. On 8 x 5 nodes of an overloaded host, 12 channels ended at a write in 10 s, 11 of them because the permit had expired: followers had answered a heartbeat late, so log time stood still.
Leaders also withdrew 11 permits. One round trip above 10 ms was enough for that, and now 5 s of them are needed. The gain of that change is not measured.
Letting log time run a further 100 ms behind the followers' clocks proved unnecessary.

Every cluster with 32 vCPUs logged 17 to 76 syncs that took over 100 ms, with or without sequencing. Only the first load of each had a low share at peak, and eight later ones had 97 to 98%. A later count confirmed that those timeouts belong to the loading of the keys.

## The limit

Through the Go client, gateways now take 5.1 of the 9.6 cores, so the target of 8 depends on them. No function outside the kernel had more than 2% of their samples.
A leader spends about 80 us on a debit. In a profile of 8 x 5 nodes with peak's rate for each shard, on busy CPUs:

| Part | Leaders | Followers |
|---|---|---|
| Sleeping and waking, in the kernel and Go's scheduler | 31% | 21% |
| Applying | 21% | 29% |
| Consuming the grant | 10% | 10% |
| Publishing the table and the results | 9% | |
| The rest | 29% | 40% |

Only replies that the service computes would remove the last wake-up. That needs the request IDs in shared memory and a safety model, and was not built.

## Checks

- `leasekv-sim run --sequencing` had no violation in 1,200 seeds, and detects nine planted defects. With writes only at random times, the double append took 769 seeds, because most streams began before a grant opened. Bursts under open grants, and a check of the entries that a service sends, made that fewer than 20.
- The gateway's simulation of a slot's order has 300 more seeds with a channel that declines, loses and reorders.
- All 68 chaos scenarios other than `soak`, `failover` and `unbounded-freeze` passed on 2 x 5 nodes with `--gateways` and the `fast` profile.
- None of those found [a stale read of an expired key](bugs/expired-key-after-sequenced-commit.md), or that gateways declined each other's writes under TLS. A model tester did.
- The model of the service closes the grant before the leader appends. Revocation is checked only by the simulator.
