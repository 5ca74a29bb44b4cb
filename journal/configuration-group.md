# The configuration group

## Problem

Members lived in the shards' logs, with copies in the gossip, in `members.json` and in each cluster file. Settings and users lived only in files. Replacing one machine and adding four left three versions of the cluster file,
and a new user got `WRONGPASS` until someone copied `users.toml`. A `member` command stopped with its terminal. Every node handled every change of every shard, so `drain` took 72 s with 256 shards and 2.6 s with 64.
Slot moves also need one place that says which shards exist.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is the group? | A cluster of one shard, with its own incarnation, node IDs above 10^9 and no client port. Nodes, `init`, status and changes of members run on it unchanged | A further shard of the cluster: every count, table and slot map would need an exception, and clients could address it. Reserved keys: their shard can be full, restored or retired |
| Compare-and-set | `SET ... IFEQ` on the whole value, which limits the compressed document to 512 KiB | A new operation in the state machine, for no gain at that size |
| How does a new cluster get it? | By the adoption that upgraded clusters need anyway | Nodes in the generated cluster file: scripts that start each `leasekv node` would miss them, and the documented ports would shift |
| Lost majority | A new group in a new epoch, from the newest copy | Recovering the group's log as a shard's: that cannot start from a machine's copy, and needs a second way to fence the old group |
| What is a step derived from? | The layout that the document records | The leader's present layout, which saves a write for each step. A delayed reconciler could then continue a cancelled plan after its fence |
| Settings | A key comes from each machine's file until a command sets it | Taking all keys at adoption: editing the files and restarting would silently do nothing, and an operator's outdated file could shorten the retention |
| Settings that a process reads once | A plan that restarts the machines in turn | Changing the timing inside a running Raft core. Restarts with different timings were already tested |
| Users | The later edit wins, of the document and a machine's file | The document alone: the loss of every admin secret would need a new cluster |
| Delivery to nodes | The supervisor passes on the revisions that concern them | Nodes that poll a file add idle wake-ups on the leaders' CPUs. inotify has 128 instances for each user |

## What the simulation found

It runs commands, cancellations, reconcilers on outdated documents, delayed and repeated steps, and recoveries, against shards that are reduced to their logs of layouts. The first version of the rules failed in three ways:

- A group that a recovery had replaced recorded a layout of its successor, and so planned the IDs that the recovery had skipped to. It now ignores layouts of later epochs.
- A delayed step from before a recovery took a port that a new plan had chosen, and the plan waited forever. Recording such a layout now cancels the plan.
- After a shard had lost voters to a `recover`, a plan waited forever to remove the last but one. It now ends as incomplete.

On processes, a command that followed a plan never noticed a recovery, because it asked only the former group. A retired machine that knew no running node of the group did not stop its removed nodes. Both now also ask the shards' nodes.

A wiped machine accepted a removed user of its own `users.toml` for 0.6 s, until its first poll. Supervisors now ask for the document before they start any process.
Because a plan outlasts its command, it could also remove a healthy voter just after its replacement had died. That step now waits.

## Measurements

With five replicas on 32 vCPUs, in medians of three alternating runs, 0.3.0 started 64 and 256 shards in 1.8 and 7.9 s, and drained a machine in 1.5 and 27.5 s. This release took 2.7 and 10.0 s, and 1.1 and 9.0 s.

The following are single runs of `leasekv local --replicas 3` and `leasekv drain m2` on three saturated CPUs, without the machine service. The idle nodes of 128 shards took 0.7 CPUs.

| Seconds | Start, 32 shards | Start, 128 | `drain`, 32 | `drain`, 128 |
|---|---|---|---|---|
| 0.3.0 | 2.1 | 12.5 | 1.1 | 27.9 |
| With the group | 4.3 | 20.6 | 1.7 | 10.6 |
| Also fewer queries of listen hosts, a cheaper regular expression at the start, and half the rate of leader hints at 128 shards | 3.2 | 17.9 | 1.3 | 12.3 |

A drain is still not linear. Decoding and applying the document is 4% of its profile, and the rest is flat: wake-ups, sends and status requests. Each new leader is still flooded to every node, but the lower rate of hints gained nothing,
missed the limit of convergence, and was removed. `--parallel 32` gained nothing either. The first start is slower, in part because the adoption queries every node several times. Each node also still parses the whole cluster file, in about 8 ms with 320 nodes.

A drain now changes a quarter of the shards at a time instead of eight. We expected fewer floods of hints, and that was wrong: at 256 shards, single runs sent 545,000 and 537,000 messages, against 19,000 at 64 shards.
The time fell only from 9.0 to 7.5 s. Before the change, the followers' 8 CPUs were about 80% busy during a drain, with a flat profile. The hints are the term that grows fastest, so fewer links for each flood are the next thing to try.

## Restarts as plans

The plan lists the machines, and counts the finished ones. The nodes' restart marks alone would not suffice: restarting the group's leader passes the plan to another reconciler,
which would restart the group's nodes of the finished machines again, and so pass it back.

The command stores the plan only once the first machine can stop. Otherwise a `restart` that timed out for lack of a quorum would stop nodes whenever that quorum returned.
Without a leader of the group it makes the steps itself, because a restart may be the repair.

## What stays

Adoption removes `members.json` and ends the gossip between shards, but none of this code can be deleted while 0.3.0 is supported:

| Part | Who needs it |
|---|---|
| Reading `members.json` | The first start after the upgrade. Cluster files were never updated, so it is the only local list of a joined machine's nodes |
| Writing it, and commands that make their own steps | The upgrade itself, which drains each machine before any group can exist. A cluster that never runs `adopt` must also keep its `member` commands |
| The gossip between shards | Nodes of 0.3.0, which learn layouts only through the overlay that upgraded nodes are part of. Nodes under another process manager, which have no supervisor to start the group or deliver documents |
| The gossip within a shard | A removed node, to stop while the group is down, and an empty one, so that `init` and `restore` refuse it |

Adopting automatically would remove only the second sentence of the second row. The first three rows can go in a release that requires an adopted cluster, once nodes fetch the document without a supervisor.
