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

## What stays

A cluster that has not been adopted must drain machines during its upgrade, and one whose nodes run under another process manager has no supervisor for the group. Both still need the gossip of all layouts, `members.json`,
and commands that make their own steps. A wiped machine also uses that code until it has a document. So adoption switches it off, and it could not be deleted.
