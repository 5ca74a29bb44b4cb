# Reads from shared memory

A forwarded read costs a gateway about 28 µs, 83% of it in the kernel, and wakes a leader ([gateway](gateway.md)). With `LEASEKV_MACHINE_SERVICE=1`,
a machine's gateway answers a `GET` for the leaders of its own machine from their key tables instead. The switch is off by default.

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

## Open

- Shared reads are missing from the node's `lease_reads`, its busiest keys, and the serving intervals from which the chaos tests check P3.
- Shared tables count as `RssShmem`, so the soak test, which reads `RssAnon`, does not see them.
- An offer lists its slots for a whole term. Slot moves must withdraw it.
- The memory fences were written for arm64 too, but ran only on amd64.
