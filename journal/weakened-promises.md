# Promises that 0.4.0 had weakened

## Problem

A model tester listed the promises of 0.4.0, and where its documents contradict each other or the requirements, or promise less than 0.2.0 did. A weaker promise is no fix, so each place needed a verdict.
The 40 contradictions between documents were corrected in the text, or ended with a fix of the product. This entry has the other 52. The verdicts come from reading the documents and the bug records, and a second model reviewed them. Four caveats got an attempt for the first time: low memory, temporary copies, two archivers and imports.

| Verdict | Meaning |
|---|---|
| Fixed | The product keeps the stronger statement again |
| Bug | It does not. The [known issues](../docs/known-issues.md) have a row, and the linked record has the attempts or the proof |
| Cost | The stronger statement allowed a loss or a wrong answer. The linked fix is the reason for the weaker one |
| Text | The earlier text was inexact, or the stronger statement was never a promise |

## Less than 0.2.0 promised

| Statement of 0.4.0 | Verdict |
|---|---|
| With `fast`, lease answers can overlap after a freeze | Fixed in the text: P3 has no exception beyond the clock bounds. Beyond them, a [bug](bugs/frozen-leader-stale-read.md) |
| Writes wait for the election too | Text. The election always followed the timeout, and P5 allows two |
| `fast` has shorter leases, longer promises under lag, and lease reads only for clients that time them | Cost: the fixed timing [lost its lease under lag](adaptive-promise.md). It remains as `fixed-1s` |
| A leader that cannot commit releases only if another majority might | Text: without such a majority, [a release](bugs/leader-without-commit-quorum.md) would only end the lease. A release [during a snapshot](bugs/takeover-releases-while-writing-snapshot.md) prolonged the outage |
| A start after a reboot waits, even after a clean stop | [Bug](bugs/reboot-after-clean-stop-costs-election-timeout.md). The faster start allowed stale reads |
| With stalled disks or a needed snapshot, reads of the written keys wait | [Bug](bugs/unconfirmed-commit-stops-all-reads.md). It takes faults on a majority; one failed follower stops nothing |
| `SCAN` fails when slots change; an isolated node refuses its map | Cost: the scan would miss keys, and [the map was outdated](bugs/isolated-node-serves-outdated-slot-map.md) |
| Log time also stops without a majority and in pauses | Cost: [request IDs expired early](bugs/request-id-early-expiry.md) |
| A connection executes no write after a refused one | Cost: [no duration keeps the order](bugs/pipeline-write-reordering.md) |
| Memory exceeds the limit by checksums, the feed and buffers | Text. The limit is that of the data, and the manual lists the rest. The paths without a bound are fixed: [scripts](bugs/waiting-scripts-exhaust-node-memory.md), [`XREAD`](bugs/xread-pages-bypass-buffer-limit.md) |
| A vanished client stays for up to 6 minutes | [Bug](bugs/vanished-slow-reader-stays-connected.md) before Linux 6.15. The minute [reset reachable clients](bugs/zero-window-resets-reachable-client.md) |
| A debit is resent for at most 50 s; generated IDs have 96 bits | Cost: [a double charge](bugs/repeated-debit-outlives-retention.md), and [IDs that JSON altered](bugs/request-id-corrupted-by-json.md) |
| `Dial` refuses mostly retired addresses; overloaded writes fail unsent | Cost: it [took a foreign cluster](bugs/go-client-dial-accepts-foreign-cluster.md). The refusal is also a listed bug. A write that fails unsent would have missed its deadline |
| Cluster libraries can give wrong answers, or stay on a silent leader | Bugs, which [Valkey has too](cluster-clients-on-valkey.md) as far as they were compared. 0.2.0 had not listed them |
| The examples need gateways, hedge no reads, and a repeat must begin 50 s earlier | Text: they are [other programs](examples-on-gateways.md), whose gateway hedges for them, and copies of the earlier ones still work. The 50 s are a [bug](bugs/examples-repeat-outlasts-grace.md), without an attempt |
| A follower can need two snapshots | [Bug](bugs/outdated-snapshot-transfer.md), without an attempt |
| Rolling upgrades start from 0.3.0 | Text. The changelog has the steps from earlier releases, whose data still opens |
| `recover` needs every voter; `restore --shard` needs the group; merged shards must fit | Cost: [missed writes](bugs/recover-misses-single-voter-writes.md), [a missed slot move](../docs/repair.md#reassigning-the-slots), [a full shard](bugs/restore-exceeds-memory-limit.md) |
| A stalled disk delays an exit | Bug. The kernel keeps such a process even after SIGKILL |
| The read p99 rose | Bug, in the README. [The causes](where-the-time-goes.md) are measured |

## Less than the requirements ask

| Statement of 0.4.0 | Verdict |
|---|---|
| Rollbacks, copies and clones can lose writes | Bugs, narrowed by [the identity directory](bugs/paused-node-hides-rollback.md); [copies](bugs/block-copies-vote-twice.md) remain. `recover` and `restore` lose the writes that no copy has, and `recover` can [miss a slot move](bugs/recovery-cannot-prove-slot-move.md) |
| A leader that freezes with its clocks serves stale reads, also through its own gateway | [Bug](bugs/frozen-leader-stale-read.md) beyond 7 s, with a proof. Stops that a [client](bugs/client-ignores-its-stopped-clock.md) or [gateway](bugs/gateway-ignores-its-stopped-clock.md) can observe are fixed |
| Foreign directories, an undone removal, a client without `Incarnation`, bit flips and replica reads | Bugs, each with a row |
| P5 says that a leader answers reads, and excludes loading and copying | Fixed in the text and [the checks](bugs/resumption-checks-accept-quorum-reads.md): lease reads resume. The misses are bugs |
| With `fast`, some clients get quorum reads; a read waits for a write of its key | Text. The default profile gives all clients lease reads, and P4 lets a leader delay a read |
| The read p99 misses 2 ms for plain clients, in a resize, with CPU steal and between separate servers | The first two are bugs in the README, and need speed work. The others are text: the host and the network took that time |
| Under lag on all nodes, debits take seconds | Bug, with rows for each profile |
| The lease lasts 2.94 s instead of 9 s | Cost: the difference is the margin for [frozen clocks](frozen-clocks.md). `lease_duration` is 9 s |
| The Kubernetes guide omits `mark-restored` | Fixed in the guide, and [the identity volume](bugs/identity-volume-misses-restored-snapshot.md) now reveals most rollbacks |

## Caveats under default settings

| Caveat | Verdict |
|---|---|
| A forgotten request ID applies again, and a `VOID` no longer blocks it | Text: P7 has always named the retention. The [queues of two libraries](bugs/node-examples-replay-expired-debit.md) and [raises from before the upgrade](bugs/raise-from-before-upgrade.md) are bugs |
| Stock clients resend writes without an ID | Text: a server cannot tell such a resend from a new write. The resends of redis-py's asyncio client in a handover are a listed bug |
| An uncertain write takes effect later; slots are unordered; `MGET` is no snapshot | Text: atomicity has always covered one slot. The writes of a [closed client](bugs/gateway-executes-orphaned-writes.md) are a bug |
| A second `CAPTURE` with a new ID charges again; one of an ended balance charges nothing | Text: the first is another request, and the second keeps yesterday's payment off today's limit. The replies state both |
| A transaction has no rollback; a separate `MULTI` can be split | Text for the first, as in Redis. The second is a [bug](bugs/cluster-client-bypasses-transaction.md) |
| `service/` can hold acknowledged writes | Text: it is part of the data directory. The ways to lose it are fixed: [a start](bugs/empty-start-deletes-log-of-kept-directory.md), [a stop](bugs/stop-during-load-leaves-directory-incomplete.md), [a failed write](bugs/failed-batch-releases-shared-log.md) |
| A gateway keeps a removed user without a bound; a replaced binary still encrypts its connections | [Fixed](bugs/gateway-keeps-removed-user.md): 30 s. The second is text: the new process checks their users |
| redis_rate admits early if a new leader's wall clock is ahead | Text: it computes with `TIME`, which is the answering server's clock in Redis too |
| A rule for `authorize` includes `FORCE` and `INIT` | Text: rules name commands and keys. The example now claims only that it cannot change an existing limit |
| A read-only script delays writes | Fixed where it had no bound: [hold expiries](bugs/hold-expiries-starve-script.md), [`string.find`](bugs/script-plain-find-exceeds-time-limit.md). The 250 ms of one run are a stated limit |
| A client without an incarnation can use a foreign cluster | Bug, with a row |
| One machine that is low on memory stops debits | [Bug](bugs/one-low-machine-stops-debits.md), after two failed attempts and the emulation of a third |
| The feed is short, so a long outage of the archiver leaves a gap; a shrink does not wait for consumers | Text: P9 promises an error instead of a silent gap. The [silent one](bugs/feed-omits-emptied-shard.md) is fixed |
| A retry after a restore, or a second repair, charges again | The retry is a [bug](bugs/debit-retried-after-restore.md). The script's [double refund](bugs/repair-script-refunds-twice.md) is fixed within the retention |
| A restore or `recover` readmits users | Fixed for [archives](bugs/archive-restores-removed-user.md). Remainders of [`restore`](bugs/second-restore-keeps-older-users.md) and [`recover`](bugs/recover-readmits-removed-user.md) are bugs |
| Temporary copies are not encrypted, and a killed `restore` leaves them | [Fixed](bugs/killed-restore-leaves-plaintext.md): they end with the process. That archives are unencrypted by default, that their writer is not authenticated, and that backups hold deleted values is text |
| Two archivers can run without `If-None-Match` | [Fixed](bugs/archivers-overwrite-segments.md), except for simultaneous writes, which are a bug |
| An import compares no expiry times, and a resumed one recreates deleted keys | Fixed for [expiry](bugs/import-ignores-expiry.md) and [resumption](bugs/import-recreates-deleted-keys.md), whose remainders are bugs |
| An import has no holds or request IDs, and misses damage that leaves no trace; `export --resume` keeps older shards | Text: the import refuses held amounts and [detectable damage](bugs/import-accepts-altered-keys.md), and the flag asks for those shards |
| Stock scans miss moved keys; a moved ID can last longer | The first is a bug with a row. The second is text: P7 gives a minimum |
| The audit log can lose lines | Text: it has never promised more |
| The image and pods were never run; pods can read all machines' keys; there is no revocation | Text, and still true: machines have always trusted each other |
| Recursive relabelling after a crash needs `recover` | [Bug](bugs/chmod-after-crash-stops-cluster.md), as for `chmod -R` |
| Some placements cannot be changed without a zone risk | Text: four voters need four zones, and the command refuses |
