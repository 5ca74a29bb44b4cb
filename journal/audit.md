# An audit that shares no code

`leasekv chaos` uses the project's own client, and for P3 the intervals that the nodes record. A wrong assumption in
both the product and its checker would pass. The audit was written from the documentation alone.

## What is promised, and what checks it

The list comes from the customer's requirements and the manual. "Chaos" is `leasekv chaos`; the other names are in `test/audit`.

| Promise | Source | Check |
|---|---|---|
| P1: a write survives a minority, a full restart and a power loss | guarantees | `checkFinalBalances`, `readReceipts`, `readSequences`, `readConstantKeys` |
| P2: no stale read, on any path, also from followers and deposed leaders | guarantees | `checkAccounts` |
| P3, P4: no overlapping leases; a delay or a retryable error | guarantees | `checkExclusions`, `readAccounts`; chaos for the recorded intervals |
| P5: reads resume within 2 E | guarantees | `checkResumption`, `checkLeaseResumption`; `findStalledClient` for each kind of client |
| P6: a bad disk catches up first | guarantees | `loseDisk`; chaos for the shared log |
| P7: a request ID applies once, also on another path and after a move or a restore | guarantees, resizing | `writeBatch`, `repeatDebits`, `sendPayment` |
| P8: money is conserved | guarantees | `readFinalBalances`, `checkCardSum`, `acceptPayment` |
| P9: the feed is complete and in each key's order, also across moves and checkpoints | change-feed | `checkFeed`, `acceptChange` |
| F1 to F3 | requirements | `late-acks`, `skew-clocks`, `cutMachine`; chaos `f1-*` to `f3-*` |
| Commands and transactions reply as documented; "not executed" is true, also from a gateway or the Go client | commands, clients | `acceptPipeline` |
| A gateway keeps the order of a connection's writes to a slot | gateway | `checkOrder`, `acceptPipeline` |
| Scripts and `WATCH` are atomic beside sequenced debits | scripts, transactions | `checkCounter` |
| Nothing expires early, also after a move | guarantees, resizing | `checkExpiry`, `readReceipts` |
| `SCAN` misses no key, and `DBSIZE` counts each slot once, during moves | gateway, clients | `runClusterScans`, `checkKeyCount` |
| A full shard refuses new debits, and executes none of them | commands | `exceedMemoryLimit` |
| TLS, roles and rules apply on every path; a change is in force when its command returns | security | `checkAccess`, `checkRoles`, `runRuledClient` |
| A failed service, supervisor or configuration group costs only time | operations | `services`, `supervisors`, `random` |
| The cluster can lose any zone | zones | `kill-zone`, `pause-zone`, `cut-zone` |
| A plan continues after any failure | maintenance, resizing | `grow`, `shrink`, `restart-plan`, `power-loss` |
| A backup is complete and consistent | backup | `restoreBackup` |
| A rolling upgrade from 0.3.0 loses nothing | maintenance | `upgradeMachines` |
| Latency, the archive, import, certificate rotation, identity files | | Not audited: benchmarks and their own tests |

## Design

A general linearizability search is exponential in the uncertain writes, so chaos applies it only to sampled keys. The
audit debits 1 and resends until it has a reply. The replies then give the only possible order, and two arrays for each
account check every read in linear time, at 8 bytes a read. The cost is that it covers only one kind of write.

With E = 10 s, ten scenarios in sequence need about three minutes. They run on different shards at once instead.

## What the first version missed

| Planted defect | Result | Change |
|---|---|---|
| `wiped-node-votes` | P1, P2 and P7 failed, but P6 passed: the wrongly elected leader could not serve | P6 also counts the elections won |
| `lease-from-ack` | P3 and P4 failed, but P2 passed: all writers were still waiting at the old leader | A probe debits at each new leader |

## The other commands, and "never executed"

The first version sent only `DEBIT`, `GET` and `SET ... EX`, and resent every write. It could not see a refused write
that executes, because the resend hides it, and the cluster client of go-redis resends by itself.

A sequence has one client, three keys and one attempt for each command, so a sequential model suffices. An uncertain
write makes the state a set. Continuing after one was rejected: it may commit at any later time, and a later write can
overwrite the trace of a refused one. A sequence therefore ends there, and is read back after the load and from the
restored backup. The model was written from docs/commands.md, and agreed with the product on its first run.

Each change below was built with `go build -overlay` and audited on 4 shards with the fast profile.

| Change to the product | Scenario | Violated |
|---|---|---|
| A decline is not remembered | `cut-leader` | P1 (at the read-back), 2 times |
| A repeated ID with another amount returns the first reply | `cut-leader` | Commands, 6 |
| `IFEQ` only tests for existence | `cut-leader` | Commands, 2; P1, 1 |
| `MSET` sometimes stops after 9 keys | `cut-leader` | Atomicity, 229 |
| A write that times out in the log gets `MOVED` instead of `UNCERTAIN` | All | Refused writes, 5 |
| Log time runs 5% fast | All | Expiry, 69 of 94 keys |
| A new leader continues the old leader's `SCAN` cursor | `cut-leader` | `SCAN`, 139 |
| `FCALL` needs only the role `read-only` | All | Access, 1; P1, 2; P2, 7 |
| `recover` selects the oldest log | `recover` | P1, P2, P7, refused writes, expiry, `SCAN` |
| `read_mode = "quorum"` uses the lease | `skew-clocks` | P2, P3, P4, thousands each |

Two first attempts passed. With only `cut-leader`, the fast log time went unnoticed, probably because nearly every TTL spans a
failover, in which log time stops. And the quorum mode is tested in two places, so removing one changed nothing.

## Gateways, the Go client and slot moves

`leasekv local` has one supervisor, so a second part runs six `leasekv machine` processes. Both parts have the same clients. Keys are grouped by their first shard, and
the checks of an account hold wherever it moves. Probes do not follow a moved key, so P3, P4 and P6 stay in the first part.

Each defect below ran on 2 shards with `fixed-1s`. The switches of moves have no name for `LEASEKV_DEFECT`, and were set with `go build -overlay`.

| Planted defect | Scenario | Violated |
|---|---|---|
| `feed-omits-declines` | `kill-zone` | P9, 20 times |
| `effects-are-unconditional` | `services` | Scripts and `WATCH`, 47 |
| `script-ignores-sequenced` | `services` | Scripts and `WATCH`, 3 errors that permit no retry |
| `void-refunds-capture` | `rules` | Commands, 1 |
| `service-acks-before-sync` | `power-loss` | P5: both shards stopped for good |
| `shared-read-ignores-sequenced` | `pause-leaders` | P2, 278 |
| `stream-continues` | `bursts` | Order, 11 |
| Activation omits the remaining effects | `grow,shrink` | P1, 615; P2, 4,905 |
| A read executes in a slot that is not served | `grow,shrink` | P2, 16 |
| Expiry times are not converted | `grow,shrink` | P1, 110 TTLs that were too short |

Two of these passed under random pauses, and needed an event of their own:

- `shared-read-ignores-sequenced` needs a read from a follower and then one from the leader's memory, both while the leader is paused. Closed-loop readers were already waiting at that leader.
- `stream-continues` needs a declined write with an accepted one behind it. Streaming 30 debits in fragments did not cause that, nor did 3,000 debits at once, which still fit the service's windows. With request IDs of 128 bytes they overflow.

Five are **not** detected, and remain the simulator's: `read-ignores-sequenced`, `shared-read-ignores-owner`, `pending-ignores-hold-keys`, a write in a slot that is not served, and a read that ignores a pending release.
Each probably needs a request within a window of microseconds, or is hidden by a second guard.

The first runs had three false alarms. P5 counted the period in which debits get `OOM`, and the time before the probes had started. And a moved key's TTL may exceed the one that was set.
They also found [a client that never recovered](bugs/client-with-rules-finds-no-leader.md), which showed only as a slow shutdown, because P5 counts the answers of any client. Since then each kind of client must get answers after each event.

### At peak

64 x 5 nodes with TLS and the default timing, on 22 CPUs shared with the audit. [The soak](soak.md#31-minutes-with-services-at-24bfb5e0) of the same day gave no wrong answer, but missed P5 twice and left P3 inconclusive once.

| Commit | Part and scenarios | Load | Answered reads/s, debits/s | Verdict |
|---|---|---|---|---|
| fc98dca0 | `machines`: `pause-leaders`, `bursts`, `services`, `grow` to 80, `kill-zone`, `rules`, `supervisors`, `memory-limit`, `cut-zone`, `power-loss` during the return to 64 | 227 s | 371,719, 22,597 | Passed |
| 8fc0d265 | `shards`: everything | 177 s | 360,056, 22,190 | **Failed**: commands once, P8 45 times, P9 100 times. The other promises passed |
| 88c1cab8 | `machines`: the rolling upgrade from 0.3.0, then interrupted for lack of time | 296 s | 351,329, 21,034 | Incomplete: no violation in 104 million reads, but no final read, so no verdict on P1 or P9 |
| 71d6b101 | `shards`: everything, after the audit's two corrections below | 177 s | 358,216, 21,995 | Passed |

These commits have the same product code.

The one reply was `EXECABORT` for a valid transaction at a gateway, 24 s into the outages. The probable cause is another client's `WATCH` that got `TRYAGAIN`: go-redis then pools the connection without `UNWATCH`, and a failed `WATCH` aborts the next transaction.
That was reproduced on one shard, but the audit does not record connections. It is now a known issue of the library.
The reports of P8 and P9 came from the audit. After any violation, its final read did not wait for the last holds of 1 s, and so saw them open. In the examples whose feed was printed too, the last record equals the sum of the replies.
The audit now sends `UNWATCH` after a failed `WATCH`, and always awaits those holds.

## Separate machines

The audit cannot know how a site cuts links or power, so it injects nothing there. P1, P2 and P7 need no knowledge of
the faults. P3 to P6 need their periods, which the injector appends to a file with the clock of the audit's host. No
clock of a server is involved, so unlike the intervals of `leasekv chaos`, this checks P3 across hosts.

The first run there (commit 9db6a84) asked for only 100,000 reads/s, because the bench had saturated the tunnels near
50,000. It passed, with 88,141 reads/s and 4,847 debits/s answered over 420 s. The caution was unnecessary: the audit sends
a pipeline every 20 ms, so a higher rate adds bytes but few packets. A trial of 120 s at peak, with one partition and one
power loss, had 387,851 reads/s and 22,422 debits/s answered, with the tunnel's process at 54% of a core. It had no
violation, and exited with 1 as it should, because nothing in it tested P6.

The second run (commit f074ada) therefore used the peak rates, and passed with 329,000 reads/s and 18,100 debits/s answered over 300 s.
Its power losses were also moved: in the first run, those meant for the backup and the replacement came about a second after each had ended.

At commit 1b7021c, a trial of 40 s at twice the peak rates, with the operations but no fault, had 757,000 reads/s and 43,400 debits/s
answered. The servers were about 60% busy and their tunnels' process used 64 to 72% of a core. That leaves little for the loss of two machines, so the
next runs used these rates. Higher ones were not tried. At commit cfb3e78, on servers of 8 cores, that audit passed with 672,000 reads/s and 38,800 debits/s
answered over 420 s: 283 million reads and 17 million writes, with a longest read gap of 10.2 s.

The run in [first-release-checks.md](first-release-checks.md) (commit f1f18b1) had servers of 4 cores, and therefore the peak rates. They were 73 to 89% busy in a sample during the rolling restart, which took 50 s.
Because that restart might have lasted until the end of the load, the power loss on all machines was scheduled after the replacement. The restart ended in
time, so a second one followed it. The backup took 19 s and the replacement 20 s, each with its faults.

At commit cfb3e78, one audit of the planted `reply-before-sync` passed, and so missed the defect. Of 21 further runs, all reported it.

On one 32-vCPU machine that was busy with other work, 64 x 5 nodes at peak passed in 3 minutes, with 47 million reads and
2.2 million debits. That was before the audit had large values. No run of the extended audit found a defect in the product.

## Review of fault tests that had been changed

| Change | Finding | Now |
|---|---|---|
| Uncovered answers make P3 inconclusive only after 20 of them and a whole E | The original check was wrong, because a leader can confirm a read with a majority. But an overlap lies at the end of a lease, and a record that lacked its last 0.6 E passed | One uncovered answer during another node's interval violates P3. Five sequential, quick ones are inconclusive |
| A silence of E/2 ends such a sequence | Needed only because held reads, which one round confirms together, counted separately | Removed. Concurrent answers count once |
| Chaos repeats a transfer that another node wins | No promise names the winner, but the repetition had no limit of its own, and hid that `leasekv transfer` waited until its timeout | The admin client sends at most three requests, and chaos fails if they do not suffice |
| The simulator omits rollbacks after a promotion | The limit is real, but it also omitted volumes that included the promotion | Only volumes that may lack it are omitted |
| The simulator ends the lag at a snapshot transfer | Sound if the majority waits for it, but a transfer to the faulty minority ended the leader's lag too | Only transfers within the majority end it |
