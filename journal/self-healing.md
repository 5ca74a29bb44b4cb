# Self-healing

## Problem

A dead machine stayed a member until an operator typed `member move`, and that command was refused while a resize waited for the same machine.

## What others do

TiKV's PD (`pkg/schedule/checker/replica_checker.go`) replaces a peer once its *store* has been down for `max-store-down-time`, prefers that to all other work, and bounds the work with a limit for the cluster and a token bucket for each store.
CockroachDB waits five minutes. The two limits and the default come from there. The rules for zones and partitions do not.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who acts | A loop beside the reconciler that adds ordinary plans | A new kind of plan, which a reconciler of 0.5.0 would ignore, and whose steps would need their own proof |
| What has a timer | Each node | Each machine, as in PD: one node in a crash loop would never be replaced, or would move 21 healthy ones |
| What counts as down | Neither the healer nor any peer hears the node | Heartbeats of supervisors alone: one cut link would replace a machine. The planted defect `healing-across-cut-link` does that |
| Where timers live | In the document, written every 10 s during a failure | Only in memory: each election of the group would restart them. On every member of the group: five times the queries |
| A failure's duration | The sum of the intervals in which it was seen | The time since its start: a reboot of 20 s with a load of 87 s would count as 107 s |
| Whether a destination's disk works | It has stored a revision of 10 s ago. The timers' writes supply those | A probe file, written on every machine every second |
| A plan that waits for a dead learner | Take its shard over, and cancel the rest | Only cancelling: that drops a learner whose predecessor is gone, and with it the only record that a voter is missing |
| A starting shard with a dead node | New nodes for the whole shard, as after a retirement | Swapping one node: the others have started with the old members, and there is no log to change them |
| The zones during a repair | Only the result counts, because the failed voter leaves first | The route of `member move` through a third zone, which copies each shard twice and needs a further machine |
| `replace_after` beside 0.5.0 | Omitted from the document and the cluster file until it is set | Storing the default: 0.5.0 refuses a document with an unknown setting, and would stop following all changes |
| Spreading | One plan for each return | Continuous balancing: it would fill a small machine until it is low on memory, empty it, and fill it again |
| Old directories | Deleted once the machine runs and the shard is healthy | Keeping them, as `member` does: each cycle would add a machine's data to its disk. Deleting them at once: the first version did, although one may be the last copy after a later disaster |

The healer asks 320 nodes every 5 s, spread over half of that interval.

## What failed

- The first simulated repairs all waited for room: the simulated `statfs` had no fragment size, so every disk had 0 bytes.
- A scenario with two reboots of 22 s, 15 s apart, caused a repair. The machine had not been healthy for 10 s between them, which is the rule for crash loops. The scenario now leaves 25 s.
- The first scenario for a cut link passed with its defect planted: the cut-off node led its shard, so the rule for majorities held the repair back. It now cuts off a follower.
- Letting `member move` skip a starting shard's check for a leader also let `drain` skip it, which then waited without end.

## Measurements

One run each, on one 32-vCPU host with a load average of 100 to 200 from other work, with `fast` and `replace_after` 30 s. `benchmarks/self_healing.py --machines 5 --spare` kills one supervisor beside the Go client's load, whose deadline is 2 s.

| Cluster | The machine held | Until the plan | The plan took | Failed requests | Slowest debit |
|---|---|---|---|---|---|
| 22 shards; 10,000 reads/s and 2,000 debits/s | 22 nodes, 511 MiB | 34.4 s | 11.3 s | 0 of 620,600 | 1.04 s |
| 4 shards; 25,000 and 1,560. The load began only after the kill | 4 nodes, 1,732 MiB | 34.3 s | 11.2 s | 0 of 569,855 | 0.37 s |

A killed process refuses connections at once, whereas a dead machine is silent. In the simulator, each of a replacement's six queries then waited 2 s, so 12 s passed between a learner's catch-up and its promotion.
With 250 ms for the replaced node, it is about 2 s.

`leasekv chaos self-healing --shards 6 --duration 12m` passed with 2,000 reads/s and 200 debits/s, 109 faults and no failed request. The dead machines had no nodes 4 to 10 s after `replace_after`, in 12 rounds.

Beside the binary of 0.5.0, with three machines and a spare upgraded, one not, and one dead, the repair began after the default 5 minutes, and the old machine followed it.
The cluster simulator's first 59 runs with lasting losses had two violations: [a learner that was cut off](bugs/healing-waits-for-cut-off-learner.md), and an `EXECABORT` for a read under TLS.
About 80 later runs found [a group's learner without memory](bugs/group-change-waits-for-failed-learner.md), and a `recover` that the simulator had not repeated.
The `EXECABORT` is presumably a retryable refusal of a queued command, which the workload ignored and now recognizes; that cause is not confirmed.
