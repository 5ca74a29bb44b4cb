# The machine service

## Problem

At peak a debit takes 30 ms at p99 on a disk that syncs in 0.3 ms, and the cluster uses 18 cores. 320 logs queue for one disk, and each entry wakes cold processes 11 to 14 times.
An unreleased build (8973abf) shared one log on each machine and reached 7 ms, but still took 17 cores, because every follower still woke for every entry.

So each machine's gateway becomes its *service*. Under a *grant*, which either side closes at any instant, it syncs a node's entries to one shared log, acknowledges them for a follower, and sends and commits them for a leader.
[The manual](../docs/internals/grants.md) states the rules. This file records the choices.

## The shared log

A grant is a fresh sealed `memfd` with two rings. The node submits records through one. The service publishes them through the other after the sync, by compare-and-swap on the *grant word*: that ring's end and a closed bit.
The node takes its entries from the published ring, not from its own copy, so other services are only a second source of records. A robust futex shows whether the node lives; the kernel clears it before it releases the directory lock.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who writes a log | Only the process that created it | One log that successors reopen, as in 8973abf: a successor repairs files under lock-free readers, and waits for a paused predecessor's lock |
| Layout | Two files of 16 MiB, filled in turn. The first batch of each *cycle* repeats the records without a checkpoint | A `Store` with segments and snapshots: a reader without a lock races with its manifest, and had to believe damage after three tries |
| Where a reader stops | Within a boot, at the batch in the log's boot record, so it never sees a write in flight. After a reboot there is no writer, and it reads both files | Asking the service, which may be paused |
| What closes a grant | A write of another hard state or of entries that it does not cover, and 2 s without entries. An idle or cleanly stopped node therefore depends on no shared log | Every write of the node's own log, as at first: each snapshot and each pause of 200 ms would cost a new segment on the node and a refusal on its leader |
| Checkpoints | After 64 KiB or 1 s, beside further submissions. The interval keeps the directory's label at most a second older than without a service | Teaching that label about shared records; the shared log has its own |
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

### The shared log alone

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

**At this size, the shared log alone gains nothing.** It takes 14 to 21% of the CPU time off the nodes, but the services spend as much or more, and debits are slower. A shared sync replaces only one or two of the nodes' own here.
At peak, 8973abf had 8 records in a sync.

Wrong guess: a blocking write was enough, as it had been in 8973abf. In a profile, 42% of the service's samples were in Go's monitor thread, which such calls keep awake. The service now uses the nodes' AIO executor.
Pacing, with 30 us between syncs for each open grant, saved syncs but no CPU time, and was removed. The commit "Pace the shared log's syncs, and test it on real processes" holds it. A disk with a limit on operations will need it.

## Delegated replication

Follower and leader grants were built as one design. A grant has no role: a follower's becomes usable when its ID reaches the leader, and a leader's when a submission names targets. Each has only the two rings.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who resends | Nobody in the services. A refusal or 100 ms without progress rewinds the route to `match`, and the leader's own socket takes over | Windows and timers in the service: a second replication protocol |
| How a follower joins under load | The leader repeats everything after `match` through the services, which skip a known prefix | Switching at `sent`: the next routed entry overtakes the direct ones, so every attempt leaves a gap |
| A follower's new grant | Each submission names its targets, so the leader's grant stays open. An earlier acknowledgement stays true, as it does in the core | Targets as constants of the leader's grant: any follower's reopening would close it. Only a recovery or a new membership invalidates an acknowledgement, and both append an entry that closes the grant |
| Commits and acknowledgements | Words in the segment that only rise. The commit has a closed bit of its own | Records in the ring: eight for each entry |
| Pending keys of the service's commits | The leader publishes a filter of its proposed entries before it submits them. A reader compares that with the service's commit index | Decoding commands in the service, which would have to know every command. Treating every proposed entry as pending: hot keys would wait for syncs, and a leader without a majority could not read them |
| The leader's own sync | The service stores what it forwards, so a second entry does not wait for the first write | One write in flight, as on the own log: a third wake-up for each entry that arrives during a sync |
| Who tells followers of confirmations | Only heartbeats, so all followers apply up to the same index, where their state hashes can be compared | The services |
| Batch interval under a grant | None, up to four entries in flight | The interval of three commit latencies, which exists to save syncs |
| Enforcement | The primitives that change the term or the log close the grant, and an unlisted message type does too | A check after the handler: a vote has then compared logs already |

Deferred followers, hedging and the batch interval do not apply to routed followers. They remain for nodes without a grant, where each entry still costs syncs and wake-ups.

In the first run with 64 x 5 processes at peak, each request sent to its leader's gateway, all 320 grants stayed open. Debits took 3.2 ms at p50 and 9.5 ms at p99 on 13 cores, against 25 ms on 16.4.
Leaders used 4.45 cores for 42,000 wake-ups a second, and followers 1.4. That was one run, before any tuning of the processes.

### What a leader's wake-ups cost

Profile of 8 x 5 processes with peak's 390 debits/s for each shard, on four CPUs that also ran the simulator, so caches were cold. In microseconds for each debit:

| Part | Leader | Four followers |
|---|---|---|
| Sleeping and waking, in the kernel and Go's scheduler | 68 | 18 |
| Sockets | 24 | 4 |
| Parsing and queueing the request | 20 | |
| Applying | 22 | 16 |
| Submitting, of which the signal is 7 | 8 | |
| Publishing for shared reads | 9 | |
| Consuming the grant | 12 | 5 |
| The rest | 46 | 17 |

No function of the grants takes more than 4%. The code is cold, not slow, so only fewer or cheaper wake-ups help. Sequencing in the service would remove one of the leader's two,
but would move log time, admission and the order of a connection's requests out of the node. It was not built.

With a full pipeline, connections that only write do not wake the leader, which reads them after the next confirmation. Means of two runs of 8 x 5 processes on four busy CPUs, in microseconds of the nodes' CPU time for each debit:

| Entries in flight | No limit | 8 | 4 (chosen) | 2 |
|---|---|---|---|---|
| 390 debits/s for each shard | 239 | 262 | 250 | 263 |
| 3,125 | 70 | 66 | 56 | 52 |

Runs of one setting differed by up to 18 us in the first row, and the host's load hid any difference in latency. A limit of 2 would make about one debit in five wait at peak, by calculation.
Collapsing a leader's heap into huge pages saved 7% of its time in two runs, but costs megabytes in each process, and was not kept.

## Rounds without nodes

A follower's open grant proves that it has not voted in a later term, so its service can answer the round of a quorum read. Such a round has a counter of its own, and renews no lease.
The leader would still wake twice for each round. So a reader of the leader's memory can also ask the service for a round itself, which wakes no node. Only writes open grants: on a shard without writes, both kinds of round go to the nodes.

## Tests

`leasekv-sim run --service` runs the real service beside each node, on a volume of its own, and sends its messages over the node's links. It kills, pauses and replaces services between their inputs, syncs and sends, keeps old ones running,
damages their logs, fills rings, and cuts only the services' links or only the nodes'. Seven faults in ten, of any kind, come amid delegated writes.
It compares what a service has stated with its node's next message, and requires that steady writes come to wake no follower and the leader once after each proposal.

Each planted defect failed within 151 seeds. Publishing before the sync, and counting the leader's machine before it, each needed a fault that stalls disks and then cuts the power.
A defect that submits a write which also changes the hard state was not detected in 30 s, and was removed. Presumably no run changes that state in a write whose entries continue the granted term.
The simulator does not pause a process between two accesses to shared memory. Tests in `shard/grant` race those on threads.

It found two bugs before they were committed. A checksum failure inside a submission made the leader step down in the middle of `AdvanceTimers`; the service now verifies the entries instead.
A rejected heartbeat rewound a follower whose route was active, so entries went out with the heartbeat's position. It also found the expected stale reads in 6 of 600 seeds while shared reads still ignored the service's commit.
One seed in 15,000 found a follower that did not catch up on a narrow link. Routes opened and ended at the same 128 KiB, and each change repeated those entries. They now open at 32 KiB.

## Rollback scenarios under grants

The scenarios of forks, rollbacks and corruption first ran only without the service. With it, and with the shared log rolled back together with the directory, they showed these differences:

| Difference | Cause | Result |
|---|---|---|
| A power loss 400 ms after a commit erased it, so a fork could continue | A sleeping follower stored its last commit after up to 0.6 s, not 200 ms | The service adds a record without entries after 150 ms: at most 7 syncs a second on a machine, and no wake-up. Polling by the followers would add about 2,000 wake-ups a second for 64 shards, by calculation |
| The same, if the service stalled within those 150 ms | Nothing woke its followers | The service arms one `timerfd`, which all its nodes watch, before it acknowledges. That takes about 14 system calls a second. An early heartbeat was rejected, because the leader may be cut off |
| A peer's batch report did not expose a rollback | Reports counted only checkpoints, which added a second | Reports hold the last index under the grant. Reporting each checkpoint at once was tried first. It met the one-second bound under load, but not for a single write |
| After an immediate power loss, a holder neither saved the write nor knew it to be committed (9 of 301 seeds) | The writes that open the grants were erased too. Their stored commit stopped the fork, so the last write stayed in the log as uncommitted | No defect: `recover` commits the whole log. The check now performs that recovery and requires the value. It also runs with an earlier write and no service |
| A quorum read waited 100 ms (1 of 80 runs) | An idle grant closed between a round's arrival and its answer, and the leader waited for the route's timeout | The service refuses what a closing grant leaves unanswered |
| A follower needed two snapshots | [Independent of the service](bugs/outdated-snapshot-transfer.md) | Known issue |

Every random seed now also echoes each node's report to it, across restarts, and requires that an intact node is not taken for a copy. That failed in 27 of 600 seeds for the first version of the new reports, whose index returned to 0 after a failed batch.

Three planted defects have scenarios of their own in `grant_test.go`. A restart that syncs nothing is harmless by itself, because a reader stops at the boot record's last synced batch, so that defect removes both rules.
Replaying another grant's records fails their checksum, which covers the grant's ID, and so shows as a needless recovery.

## Limits

- A sleeping follower reports an isolated write to its peers at its next heartbeat, not at once.
- After a power loss under load, each node reads both files of the shared log.
