# Bugs found by the simulator

The Raft core had passed its scripts for L1-L9 before the simulator first ran. Seeds replay only at the
commit before their fix, so `internal/check/sim/testdata` keeps a script for most bugs. Rates are from the first
sweeps, of 30,000 to 300,000 seeds.

## Lost writes and wrong answers

All need a block-level rollback without `--recover`, while a node with the newer writes was reachable. No
safety violation was found under any other fault. Together they failed about 1 seed in 20,000, so the
3,000 seeds of `go test` would have missed them.

| # | Seed | Cause | Fix |
|---|---|---|---|
| 1 | 107191, 139182 | The rollback erased the term that had deposed a leader. That leader caught the node up, which ended the restart check, and the node then voted for a log without the committed entries. | The check ends early only once a majority without the node has answered, and the node's log is as new as the best answer. Probes continue until then. |
| 2 | 85786, 153996 | The best log was on a recovering node, which cannot be elected. The voter with the committed entries had restarted too and waited 1.5 E for that log. By then the rolled-back node's check had timed out as well, and the laggards won. | The answer of a recovering node does not count as the best log. |
| 3 | 13274 | Like 2, but the best log had vanished after its answer. Two checks timed out within 10 ms, and the order decided whether the entries survived. | A node waits 1.6 E instead of 1.5 E while a peer with a newer log still answers. |
| 4 | Script | The timeouts of the check ran from the start of the process, but a node asks only after it has loaded. After a load longer than 1.5 E it voted without having asked. Noticed while reading the code for 1. | The timeouts run from the end of loading. The rollback fault now includes slow loads. |
| 5 | Script | The rolled-back node acknowledged a deposed leader before its probes were answered, which renewed that leader's lease beside its successor's. Random seeds do not find it, because they heal all links at a rollback. | The node acknowledges no leader until a majority without it, or every peer, has answered, for at most E/10. |
| 5b | 1590928, 1683929 | The limit of E/10 in fix 5 was too short. The only holder of the newer writes was itself restarting, and the deposed leader had been frozen in quorum mode, so no clock had ended its term. Found in 2 of 1,000,000 seeds. | The node waits as long as for a vote: up to E. This costs time only if the majority needs that node. |
| 5c | 3754184 | Like 3, with 5% drift, which used up the 0.1 E between the two timeouts. The holder was waiting for a log that the rolled-back node had reported and then lost. Found in 1 of 3,000,000 seeds. | A later answer that shows a shorter log replaces the peer's first one, so the holder campaigns at once. If the best log vanishes without such an answer, 0.1 E still covers only about 3% of drift; the default bound is 0.5%. |

A wrong guess: seed 13274 first failed after slow loads were added, and passed after fix 4. That fix had
only shifted the race by the 100 ms of the load. The trace showed cause 3, and a script reproduces it.

## Reads not resumed within 2 E (P5)

| # | Seed | Cause | Fix |
|---|---|---|---|
| 6 | 188 | A winner's disk stalled before its promise record was synced. It could not serve, but its heartbeats held the promises until the fixed 4 s limit, at E = 1 s. About 1 seed in 1,500. | The limit is at most E/2 until a leader can serve. |
| 7 | 2074, 12127 | The majority needed a snapshot from a leader with a stalled disk. A stalled snapshot read was not noticed, and a handover waited for a commit that needed the snapshot. The shard stopped for as long as the stall. | Snapshot jobs count as a stall, and a stalled leader does not wait for the commit. |
| 8 | 93683 | A node with a stalled disk granted pre-votes but could never send a vote. With them a partly connected candidate raised the term every E/10, and no election finished. | Such a node refuses pre-votes. |
| 9 | 90543 | A candidate with a stalled disk kept asking for votes, and each vote delayed the voter's own campaign by up to E/5. | It stops asking. |
| 10 | 11353 | A candidate won with one vote from before a partition and one that the restart check had delayed by E. It reached no majority, and held that voter's promise for a whole lease. | Votes still never expire, but a candidate takes over only if a majority has responded within E/2. |
| 11 | 62472, 236010 | A leader with a stalled disk chose a target that needed a snapshot from that disk, because the up-to-date follower ranked last, and waited E for it. | A stalled leader skips or abandons a target that needs a snapshot or is not syncing. |
| 12 | 64826, 177266 | A promotion reached only some voters, and a later leader gave the learner the newest entry before it failed. Those voters needed the learner's vote, which it refused for their older logs; as a learner it never campaigned. No leader until the failed node returned. About 1 seed in 100,000. | Such a learner campaigns without counting itself, repairs the logs and hands over. Letting it vote for an older log was rejected: from four voters to five, a commit can depend on its copy. |
| 13 | 596267, 1411560, 1484337, 1583575 | A new leader reached a bare majority, one of which had a stalled disk. Rounds were acknowledged, so it stayed, but its first entry never committed, although the other nodes formed a working majority. | Until that commit, a leader steps down after E in which no voter synced an entry or a snapshot chunk. |
| 14 | 2886660, 3591725 | The restart check waited the extra 0.1 E of fix 3 for a peer with a newer log, whose stalled disk kept it from campaigning. With lag on every node and one failed election, reads resumed just after 2 E. Found in 2 of 2,000,000 seeds. | The answer to a probe says whether the disk is stalled, and such a peer earns no extra wait. The margin stays thin: those seeds now resume at 1.95 E and 1.93 E. |
| 15 | 2947933 | Two candidates each needed the vote of one lagging node. It answered both pre-votes in one iteration, so they stood at the same instant, five times in a row. Only non-candidates yielded to a better rank. Found in 1 of 3,000,000 seeds. | A candidate yields its next pre-vote too, once a term. It still counts the votes of its current term. |
| 16 | 7020598 | A lagging follower handled a rewound append and the heartbeat behind it in one iteration, and answered with the heartbeat's higher hint. The leader rewound to the same position in every round, and the majority needed that follower. Found in 1 of 1,000,000 seeds, after 7,000,000 without it. | Within a term, a follower's hint does not rise until an append connects. Keeping the lowest hint only until the response would not do: a late heartbeat undid it too. |

The script for crashes during snapshots found two delays of up to four heartbeat intervals each. A finished
transfer lingered when the follower needed a newer snapshot next, and a new connection did not resend the
chunk in flight.

## Failures that narrowed the fault model

- **Rollback across a promotion** (50193, 94318, 125709). The old volume names an old membership. The node
  asks those members, all answer, and none holds the newer writes. No local rule can ask nodes that the node
  does not know. docs/internals/recovery.md states this limit, and the simulator leaves out volumes from before a promotion.
- **Rollback of a removed node**, since [fixed](known-commit.md) (8669603, 1 of 2,000,000 seeds). Five voters shrank to three while one of those lagged, and a removed node was
  rolled back to before the change. The simulator counted it as caught up, because no leader replicates to it, and resumed the faults. After a
  power loss of all nodes and the loss of the next leader, the restart checks timed out. The lagging voter and both removed nodes, a majority of the old
  membership, then elected a log without committed entries. No holder caught the node up within 1.5 E. The documents had promised
  more: a holder answered throughout, another was elected after 1.0 E, and a removed node was to win no vote whatever its disk held. They were narrowed,
  and the faults now wait for the members. A real node also stops its Raft traffic once it learns of its removal, which the simulator does not model.
  By the code, that makes the case rarer but does not exclude it: after a power loss of all nodes, a peer announces a membership only once it knows it to be
  committed, and a supervisor saves the layouts only twice a second.
  Never voting while a peer with a newer log answers would close the case, and stop a shard whenever that peer cannot be elected.
- **An attempt to close that case** restarted the 1.5 E and 1.6 E of the restart check with each append from a leader, while the node's log was behind the
  best answer. Seed 8669603 and the tests passed. Two kinds of script refuted it:
  1. It violated P5. A node restarts and learns of the leader's uncommitted entry, and the leader then reaches only that node. Its heartbeats extend the wait
     until it steps down, so a connected majority had no leader after 2 E. Extending only the 1.6 E failed likewise if the leader still answered the node's probes.
     Both scripts are in `regressions.txt`.
  2. It did not close the case. If the lagging voter never restarts, it has no restart check. The holders answered the removed, rolled-back node for 2 E, and then a
     partition left it with the lagging voter and the other removed node: two leases overlapped, with and without the change. Real nodes would have learned
     of their removal in that time, by the code.
- **Lag on every node during a snapshot transfer** (6287, 70801, 113458). After the 1.5 E of a restart check,
  an election and one round trip per chunk do not fit into 2 E when each event loop iteration takes 0.03 E.
  Transfer time grows with the data, so no bound can include it. The lag stays for elections and log
  replication, and ends on the two nodes of a transfer within the majority.

Three failures were bugs in the simulator: a queued pause began after the faults had ended (230), a node
with a full disk restarted every 20 us (188524), and the checker ignored what an old epoch committed after
the next one was seeded (331692).

## Design of the checks

- **The log is the linearization.** A general checker searches for an order, which is exponential with many
  uncertain writes. The simulator sees the committed log, so it verifies that one order against a model and
  against true time, in linear time. It is stricter: it also rejects a history that only another order explains.
- **Leases are checked in every iteration,** not when a client happens to read. With the planted defects,
  nearly all detections came from that check: 239 of 240 for a lease kept during a transfer, and all 83 for a
  missing drift margin.
- **One fault is directed.** With the default timing, a missing drift margin shows for 85 ms, and only with a
  slow leader, fast followers, a full freeze and a cut right after a renewal. One fault arranges all four.

Seeds, of the first 2,000, in which a safety check detected each planted defect:

| Defect | Seeds | Defect | Seeds |
|---|---|---|---|
| `no-deduplication` | 505 | `lease-from-ack` | 43 |
| `lease-kept-on-transfer` | 240 | `wiped-node-votes` | 39 |
| `read-before-apply` | 218 | `reply-before-sync` | 24 |
| `no-pause-margin` | 100 | `promise-forgotten` | 4 |
| `no-drift-margin` | 83 | | |

A forgotten promise is rare because the restart check also waits E unless every peer answers. The leader
must answer the probe while its appends are lost.

## Two exemptions that remain

| Check | Exemption | Reason |
|---|---|---|
| `transferDuringDiskStall` | A leader that finds itself slow within 1 s of the stall may release | It decides on its followers' latest reports of their syncs. A run whose disks stall just after those reports gives it the same input as a run without a stall. The window of 1 s is not derived from that argument, and may be wider than it needs |
| `checkLeaderlessReads` | A read has `request_timeout` instead of four round trips once a new term has begun | The handover began before the silence, and its reads wait for the takeover. The read must still be answered |

Neither exempts an answer from the safety checks.

## False alarms that a sweep can repeat

The checks are unchanged. A temporary print confirmed each cause.

| Seed | Report | Cause |
|---|---|---|
| 171966233 | A node has not replaced its diverged state | It had, within 61 ms. The check also waits until no node holds a request, and clients kept sending to removed nodes, which hold each for `request_timeout`. That moment came 68 ms after the limit |
| 172000845 | A leader gave up its lease although no majority had a working disk | It had no lease. A pause of its clock had made three followers seem too fast, and the check read the lease one step earlier |

## Two seeds of 700d7af9

Later changes of the messages keep both from reaching their triggers, so they were traced at that commit.

| Seed | Report | Cause |
|---|---|---|
| 1000090613381 | A late catch-up on a link that writes fill by 80% | [Two holders of a long tail released to each other](bugs/holders-of-a-long-tail-hand-over-forever.md) every 48 ms. With that fix, 949 such catch-ups on new shards passed |
| 1000090569721 | 8 of 12 reads without a leader | [A restart check had not ended](bugs/unfinished-restart-check-stops-leaderless-reads.md), because the third node was recovering at the restart |
