# The identity volume did not reveal a restored snapshot

**Found by** a model tester of rollbacks, who followed the Kubernetes guide.

**Symptom.** A data volume was restored from a snapshot, and started unmarked in a new pod while the other holder of a debit was down. The shard served the old balance, and approved 70 after 60 on a limit of 100.

**Cause.** The identity file held the incarnation, the epoch and the directory ID. A snapshot has the same three.

**Fix.** Each node records the end of its log in the identity directory: the last synced batch, and the last index that the shared log adds to it. It does so with each batch report, so at once after an idle second and
then once a second, and at a stop. A background writer does the I/O. The log of one directory ID only grows, and the record follows the sync, so a directory that ends earlier has provably lost writes, and recovers.
A missing or damaged record is no evidence. 0.4.0 ignores the records, so after a downgrade they only lag.

| Option | Verdict |
|---|---|
| A field in the identity file | 64 nodes would each lock, replace and sync it every second |
| One file for each node | A recovery would overwrite the record of the old ID before the identity file lists the new one. A second restore in between would pass |
| A mapped page, like the boot record | It would have no lag after a kill, but the first store after each writeback faults, and can wait for that volume on the path of a write |
| A shorter interval | The cost grows in proportion, and a window remains |
| **One file for each directory ID, overwritten in place** | Chosen |

**What remains, and why.** Both cases need a reboot or another machine, no mark, and no reachable peer that holds the writes or has heard of them.

1. The identity directory is missing, or was rolled back with the data. The [earlier proof](rollback-without-holders.md) then applies unchanged.
2. The snapshot is newer than the last record: the node was killed or lost power within about a second of the first write that the snapshot lacks, or could not write to the identity volume since. Compare that with a power loss just before that write.
   Both volumes are identical in the two runs, and the second must serve. Only a record that is synced before each acknowledgement separates them, which makes every write wait for a second device.

A shared log whose last sectors were zeroed is the second case too. The record exposes it only if the zeros reach back to a recorded index, so a tail of 64 KiB under load still passes for a power loss.

**Tests.** `TestIdentityDirectoryExposesARollbackAcrossAReboot` and `TestStopRecordsTheLastBatch` run real nodes. Every node of the simulator records each end without lag, and any recovery of an intact node is a violation.
`checkRolledBackMachines` erases one write on all machines, twice, and detects the planted defects `recorded-log-end-ignored` and `recorded-grant-ignored`. The scenarios with identity files had ignored the options for services, and now use them.
The records also stop the scenario of replaced directories, which hid `unlisted-directory-votes`, so that scenario drops them.
The tester's script passes on loop devices, and so does the [rollback across a promotion](rollback-across-promotion.md). `block_rollback_across_reboot` in test/knownissues shows both remaining cases.

**Cost.** Under writes, one synchronous write of 25 bytes a second for each node. Sixty-four took 9 to 10 ms of CPU time on a loaded virtual machine with ext4. Each directory ID keeps one file until `machine reset`.
If the volumes of a majority are restored unmarked, the shard now waits for `leasekv recover`, as it does when they are marked.
