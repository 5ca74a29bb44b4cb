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

MEASUREMENTS
