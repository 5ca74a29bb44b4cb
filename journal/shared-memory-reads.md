# Reads from shared memory

A forwarded read costs a gateway about 28 µs, 83% of it in the kernel, and wakes a leader ([gateway](gateway.md)). So
a machine's gateway answers a `GET` for the leaders of its own machine from their key tables instead.
This entry describes the first version, which was behind a switch. [Read links](read-links.md) replaced its forwarding, lifted its limits and made it the default.

## Design

**One sparse file holds a key table.** The directory, the index and each size class have a window of 4 GiB at a fixed offset, so growth needs no message and no new mapping.
The file's size is sealed, so no access raises SIGBUS, and the gateway maps it read-only. A table that outgrows a window copies it to private memory, and its reads are forwarded again.

**The lookup is the node's.** `kv.TableView` runs `findKey` over the windows. Three positions that come from the table have explicit bounds checks: the segment, the end of a probe and the cell.
Parity bits and checksums apply as on the node. A mismatch only forwards the read, because it may be a torn one; the node then finds real damage itself.

**One sequence lock covers the table and a publication:** the lease, the log time, the hash seed, a filter of the pending keys and the time of the last pending entry, under a checksum.
Locked is the default state. Every mutator of the table and every event of the Raft core locks it. The replica publishes before each message and after each `Process`, if it would serve a lease read itself.
A commit or a release reaches another node only in a message, so the readers learn of it first. The successor of a killed node releases the lease at once, which the owner check covers.

**The lease is checked on the node's clock.** A node with injected faults converts the expiry to the host's clock. It withholds the lease while a clock stands still or its clients are cut off.
The reader probes for stopped clocks and steps of the wall clock as a node does, and then waits for a lease that started later. It counts as a stock reader.
So the read modes `client-lease` and `quorum`, and with them the profile `fast`, get no shared reads. Neither do values above 4,000 bytes, or a connection with an unanswered request to the same slot.

| Option | Why it was not built |
|---|---|
| Recovering from the panics of torn reads, as 8973abf did | It hides real defects, and that design skipped the checksums |
| One file for each region, mapped again after growth | Up to 68 descriptors for each node, and a message for each doubling |
| Publishing in a `defer` of `Process` | A panic inside a mutator would publish a torn table |
| Retrying a read that met the lock | The node may be paused while it holds the lock, and forwarding is always correct |
| A new grant for each service process | The service announces no commit yet, so all readers know the same. **Before it counts acknowledgements for a leader, reads must be tied to that grant and check its pending keys** |

## Checks

- With `--service`, the simulator reads every key from running, paused and killed leaders at each message, applied entry and iteration. It detects six planted defects within 65 seeds.
  Five of them first fail the check that the service serves nothing that the node would refuse. The defect that ignores stopped clocks escaped 400 seeds, until the check also ran *before* each iteration: the node had always withdrawn the lease first.
- A simulated read is atomic. Interleavings within one are tested in `kv/shared_test.go`, with a concurrent writer that grows the table, and with damaged memory.
  Seven mutants fail those tests: without the second load of the sequence, a mutator's lock, either kind of checksum, or one of the three bounds checks.
- `test/gateway/shared_reads_test.go` pauses, kills, cuts off, freezes and transfers real leaders.
- 3,000 seeds with `--service` checked 50 million shared reads without a violation. The chaos scenarios `random` (60 s), `transfer` and `f3-machine` passed once with `--gateways --read-mode lease --profile fixed-1s`. The others have not run.

## Measurements

The peak load on 64 x 5 nodes and 32 virtual CPUs, with the steps of `benchmarks/run.sh gateways`, but 2 million keys and 5 s each. d236c9e, without and with the switch, alternated with db021ba.
Each cell lists three runs. Times are in milliseconds, lag is the generator's p99, and steal is in CPUs. Cores are those of the nodes and gateways.

| Route | Service | Read p50 | Read p99 | Debit p99 | Cores | Lag | Steal |
|---|---|---|---|---|---|---|---|
| Nodes | Off | 0.36, 0.71, 0.34 | 3.9, 6.5, 3.7 | 33, 51, 37 | 15.7, 15.2, 16.6 | 2.3, 3.8, 2.1 | 5.3, 8.3, 4.4 |
| Any gateway | Off | 4.9, 17, 14 | 23, 101, 76 | 40, 120, 101 | 20.7, 17.4, 18.0 | 1.8, 7.2, 7.5 | 1.4, 7.3, 7.1 |
| Any gateway | Shared log | 14, 14, 7.7 | 112, 190, 93 | 112, 152, 84 | 17.5, 18.1, 20.2 | 3.1, 3.5, 0.8 | 5.5, 5.5, 0.4 |
| Any gateway | Log and reads | 24, 17, 6.5 | 283, 504, 71 | 209, 213, 84 | 15.8, 16.8, 19.7 | 7.2, 4.4, 1.8 | 9.5, 6.9, 1.4 |
| Leader's gateway | Off | 1.4, 2.6, 1.5 | 9.3, 23, 12 | 33, 50, 34 | 19.1, 18.1, 19.8 | 2.1, 4.0, 1.9 | 3.9, 6.9, 2.4 |
| Leader's gateway | Shared log | 2.1, 1.6, 1.3 | 30, 22, 28 | 41, 36, 28 | 18.2, 19.3, 21.0 | 2.9, 2.0, 0.3 | 5.7, 3.5, 0.1 |
| Leader's gateway | Log and reads | 2.6, 1.3, 0.26 | 49, 57, 5.9 | 73, 72, 27 | 14.2, 14.7, 18.5 | 7.9, 7.5, 0.7 | 11.9, 9.5, 0.6 |

No request failed and no answer was wrong. **Every row misses the read p99 of 2 ms.** Steal dominates most runs, so the medians show no gain, and only the third runs with the service are comparable.
In those, shared reads took the leader's gateway from 28 to 5.9 ms and saved 2.5 cores, with 96% of the reads shared. At any gateway only a fifth of the leaders are local: 16–18% were shared, which changed little.

A lookup through the view takes 144 ns on a cached key. In the profile at any gateway, the gateways took 8.5 cores, 78% of that in the kernel. 31% was in `_raw_spin_unlock_irq*` and `finish_task_switch`, which suggests wake-ups, and no Go function reached 1%.
So forwarding remains the limit. Next: one connection between each pair of gateways, whose receiver reads shared memory. A loop would then send to 4 peers instead of 51 leaders. The Go client should choose the leader's gateway.

## Open

- An offer lists its slots for a whole term. Slot moves must withdraw it.
- The memory fences were written for arm64 too, but ran only on amd64.
