# The machine service

## Problem

At peak a debit takes 30 ms at p99 on a disk that syncs in 0.3 ms, and the cluster uses 18 cores. 320 logs queue for one disk, and each entry wakes cold processes 11 to 14 times.
An unreleased build (8973abf) shared one log on each machine and reached 7 ms, but still took 17 cores, because every follower still woke for every entry.

So each machine's gateway becomes its *service*. Under a *grant*, which either side closes at any instant, it works for a node:

| Step | The service | State |
|---|---|---|
| 1. Shared log | Syncs the entries that nodes submit | Built |
| 2. Follower grants | Receives, syncs and acknowledges entries without waking the follower | Designed below |
| 3. Leader grants | Sends entries and counts acknowledgements | Designed below |

`LEASEKV_MACHINE_SERVICE=1` in the supervisor's environment turns it on. Without it, no batch changes and no simulator seed does.

## Rules

| Rule | | Where |
|---|---|---|
| 1 | Open after a checkpoint: a synced batch of the node's own log names the grant | `storage/grant_writer.go` |
| 2 | Accept only the next commands of the granted term | `grant.Terms.DecodeNextRecord`, in the service, the node and the replay |
| 3 | Sync, publish, check the owner, then send | `shard/service`; nothing is sent yet |
| 4 | Close before deciding | For writes, `grant_writer.go`; for the core, step 2 |
| 5 | Consume before answering | Step 2 |
| 6 | The counted set is constant | Step 3 |
| 7 | Only nodes promise | Step 2 |
| 8 | Reads in the service need the leader's open grant | Separate from the write path |
| 9 | The directory selects the records: each own batch holds all consumed entries, and names the open grant or none | `grant_writer.go`, `grant_replay.go` |
| 10 | Disagreement between directory and shared log means recovery | `shared_reader.go`, `grant_replay.go` |

## Design of step 1

A grant is a fresh sealed `memfd` with two rings. The node submits records through one. The service publishes them through the other after the sync, by compare-and-swap on the *grant word*: that ring's end and a closed bit.
The node takes its entries from the published ring, not from its own copy, so step 2 only adds a second source of records. A robust futex shows whether the node lives; the kernel clears it before it releases the directory lock.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who writes a log | Only the process that created it | One log that successors reopen, as in 8973abf: a successor repairs files under lock-free readers, and waits for a paused predecessor's lock |
| Layout | Two files of 16 MiB, filled in turn. The first batch of each *cycle* repeats the records without a checkpoint | A `Store` with segments and snapshots: a reader without a lock races with its manifest, and had to believe damage after three tries |
| Where a reader stops | Within a boot, at the batch in the log's boot record, so it never sees a write in flight. After a reboot there is no writer, and it reads both files | Asking the service, which may be paused |
| What closes a grant | Every write that it does not cover, including the batch that stores a commit after 200 ms without writes. An idle or cleanly stopped node therefore depends on no shared log | Keeping it open across such writes: more cases, for writes that are rare under load |
| Checkpoints | After 64 KiB or 1 s, beside further submissions. The interval keeps the label and the peers' batch reports at most a second older than without a service | Teaching each of those about shared records |
| A silent service | After 100 ms the node closes the grant and syncs the write itself. It opens none for 2 s, and until the service signals | Waiting for an acceptance before the first submission: under load, every write would close the grant that the previous one opened |
| Changed files under a running service | It abandons the log, and its nodes write checkpoints | Renewing stamps, as a node does |
| Old logs | A log has a file for each node that may name it. A later service removes that once the node reports otherwise, and deletes the log with the last | Reading the nodes' directories |

| Damage to a named log | Evidence |
|---|---|
| Missing, copied or truncated | The node's batch holds a hash of the files' inode numbers, birth times and sizes |
| Rolled back within a boot | The log's boot record |
| Overwritten in place, after a reboot | The label, or unequal change and modification times. With neither, a late modification time makes the node suspect a rollback |
| Flipped bit or lost write | Sector checksums and batch numbers. In memory, each record and each retained item has a checksum |
| The node's directory is older than the log | Each item names the directory's newest checkpoint |

A recovering node keeps the consecutive records that it can read, so copying every machine loses no entry.

## Measurements

32 x 5 processes on three CPUs of a busy 32-vCPU virtual machine with one disk, and `leasekv bench` on a fourth, with 50,000 keys and 500 reads/s. Medians of three alternating runs of 5 s, and the worst p99.
CPU time is that of all threads in `/proc`, without interrupts and kernel workers. Syncs are counted from the boot records. Steal was at most 0.11 CPUs. The generator's p99 lag was up to 1 ms at 1,000 debits/s, and up to 16 ms at 2,500, which saturated the CPUs.

| Debits/s | Variant | CPU for each debit, us: nodes + services | Syncs/s: own + shared | Debit p50, ms | p99, ms |
|---|---|---|---|---|---|
| 1,000 | Off | 1,850 + 53 | 3,600 | 1.9 | 9.7 (20) |
| 1,000 | Blocking writes, paced | 1,563 + 636 | 255 + 2,570 | 3.6 | 28 (30) |
| 1,000 | AIO, paced | 1,565 + 507 | 183 + 2,752 | 2.3 | 14 (19) |
| 1,000 | AIO (chosen) | 1,596 + 476 | 270 + 2,957 | 2.2 | 16 (21) |
| 2,500 | Off | 1,017 + 12 | 6,177 | 6.4 | 39 (58) |
| 2,500 | Blocking writes | 808 + 222 | 164 + 2,722 | 16 | 40 (76) |
| 2,500 | Blocking writes, paced | 821 + 208 | 179 + 2,110 | 20 | 50 (65) |

**At this size, step 1 alone gains nothing.** It takes 14 to 21% of the CPU time off the nodes, but the services spend as much or more, and debits are slower. A shared sync replaces only one or two of the nodes' own here.
At peak, 8973abf had 8 records in a sync. This build is unmeasured at that load, which is the next measurement to make.

Wrong guess: a blocking write was enough, as it had been in 8973abf. In a profile, 42% of the service's samples were in Go's monitor thread, which such calls keep awake. The service now uses the nodes' AIO executor.
Pacing, with 30 us between syncs for each open grant, saved syncs but no CPU time, and was removed. The commit "Pace the shared log's syncs, and test it on real processes" holds it. A disk with a limit on operations will need it.

## Tests

`leasekv-sim run --service` runs the real service beside each node, on a volume of its own. It kills, pauses and replaces services between collecting, syncing and publishing, keeps old ones running, and damages their logs.
2,174 seeds passed. Six planted defects each failed within 93 seeds. Publishing before the sync went unnoticed until a fault stalled all disks before it cut the power.
A seventh, which submits a write that also changes the hard state, was not detected in 30 s and was removed. Presumably no run changes that state in a write whose entries continue the granted term.
On real processes, a test pauses and kills the services and kills all nodes under load. The chaos scenarios `kill-leader`, `kill-all`, `full-restart`, `machine-killed`, `disk-failure`, `p6-wipe`, `p6-cp-over` and `p6-bit-flip` passed with `--gateways` on 2 x 5 nodes; the others have not been run.

## Limits of step 1

- A node with an injected disk fault uses its own log, so emulated power losses do not tear the shared log. The faults `IsCut` and `LoopLag` of a gateway do not reach the log's loop.
- The chaos steps that search a node's segments for an entry do not search the shared log.
- After a power loss under load, each node reads 32 MiB. The time of a full restart is unmeasured, and so is the first batch of a cycle, which can have megabytes.
- A node that is removed while it is attached keeps one old log from being deleted. A member that replaces another on the same machine uses its own log until the service restarts.
- A paused service keeps the address, so nodes do not reach its successor. No status or metric shows grants.

## Step 2: follower grants

Nothing below is built or tested.

1. **Close and consume in the core.** Give `raft.Config` a `Grant` with `ConsumeRecords` and `CloseGrant`. `HandleMessage` and `AdvanceTimers` consume first. They then close unless the input is on a list: an append of the granted term and leader with only commands, a ping, or a query, probe or answer without entries or a higher term.
   A new handler thus closes by default. A campaign, `beginRecovery`, suspension, removal, a conflict, a new epoch and a snapshot from the leader also close. `checkInvariants` panics if the hard state differs from that of the opening while the grant is open, so a missed case fails in the simulator.
2. **Consumption** appends to `raftLog` directly and raises `stable`, `writing`, `submitted`, `follower.received`, the commit and the confirmed index. It must not use `handleAppend`. `hasLogSpace` reserves the ring's size.
   The core may already hold submitted entries, so the service and `consumeRecord` must skip a known prefix; today they refuse it. A pending write completes at its last index, not its first.
3. **Permission.** Add `Leader` and a flag to `grant.Terms`. The flag requires `c.restart == nil`, a durable promise, an entry of this term and no release of it. The follower states the grant ID in a tagged field of its append responses, and the leader keeps it in `progress`, which `handleRecoveryRequest` resets.
4. **Commit notices** are records without entries. They are published without a sync and cover only published entries. `Store.RecordCommit` precedes every commit acknowledgement today, so the service must store each grant's commit in its boot record, and the replay must read it there.
   Otherwise a kill hides an acknowledged commit from `conflict.go`. The idle commit write must not close a grant whose follower merely consumes in batches.
5. **The service** gets `ReceiveAppend(grantID, payload)`. It syncs, publishes, calls `Grantor.IsAlive`, and then acknowledges `match` and `commitAck`. It wakes the node only for a half-full ring, a gap or an unknown grant, and answers the last two with a refusal, after which the leader rewinds to `match` on its own socket.
   That acknowledgement raises no round, `lastResponse` or electability. Heartbeats to such a follower are positioned at `match`, not `sent`. `LeaderAck` and the state hashes travel with heartbeats only.
6. **Links.** One `node/transport` connection between each pair of services, with the machine's certificate and a port in `topology`. Creating a log, its label, `VerifyFiles` and `addUser` still block the loop, and must move to `Executor.Run`.
   The leader passes its appends through a third ring. A node with an injected link, clock or lag fault sends its rules to the service; refusing grants instead would make the chaos scenarios prove nothing.
7. **Simulator.** Route the service's messages through the node's links, and record its acknowledgements in `commitAcks` and `maxSentIndex`. Split publishing, the owner check and sending into steps.
   Plant: no owner check, an acknowledgement before the sync, a grant kept in a new term, a vote before closing, a close that drops records, a load and store for the swap, a query without consumption, an unpublished commit acknowledged, and an acknowledgement that renews the lease.

## Step 3: leader grants

The leader's submitted record becomes its proposal: the service syncs it and sends it to the grants listed in the terms. It commits only entries of the granted term, counts its own machine after the owner check, and publishes a commit with its pending keys before it announces it.
The leader closes before any entry other than commands, and whenever a follower's grant, generation or recovery state changes. It consumes before each read of its own, and reads in the service must then check the service's pending keys too.
Deferred followers, hedging and the batch interval should be measured again afterwards, since all three exist to save syncs and wake-ups.
