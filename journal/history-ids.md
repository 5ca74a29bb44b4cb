# History IDs

## Problem

A cluster ID names a cluster file, not the data. Two runs of `init` from one file give logs with equal terms and indexes
and different entries. With 2 shards of 5 at 84f4b83, one machine on its directory from a first, restored cluster replaced
the data of the other four: 300 of 300 keys read as their old values. Nothing recorded `shard_count` or the founding
members either, and the layouts of the first cluster spread to the second.

## Where to check

The rejected options failed on paper.

| Option | Result |
|---|---|
| In the manifest and the handshake | The simulator has no connections. A history changes while connections stay open, and the manifest and the term are two writes |
| In a log entry | Terms and votes precede the comparison of logs |
| **In the hard state and in every message** | Chosen. One write changes the history and the term. About 24 bytes a message and a log batch |

## When a node adopts another history

| Rule | Result |
|---|---|
| Never | Every node that missed a `recover` needs an operator |
| From any peer in a later epoch | One directory from a later restore replaces a serving shard |
| Only from a leader | Safe, but a node that missed a `recover` cannot vote if the seed fails first. The simulator's restores, which leave out a minority, first ran with this rule, and 4 seeds of the short sweep failed the liveness checks |
| **From a leader of the same origin, or from any member of a `recover` that knew the node's epoch** | Chosen |

A real `restore` fences every member, so no node can miss it, and an earlier directory waits for a leader. An empty node
takes nothing from a node that does not lead, not even a term or a release: a foreign release of a high term would make it
ignore the real leader.

The origin is common to all shards, because hints, layouts, clients and backups cross shards. A hash of the directory IDs
would have needed no extra step in `init`, but repeats for clones of empty volumes. The first node keeps the first origin
that it is offered, so concurrent runs agree.

## Earlier directories

They get no origin, because nodes that upgrade one by one cannot draw the same one. The hash of the init record is
equal on the founders of a shard, and the other members take it from the leader.

Their shard count is inferred from the slots of up to 20,000 keys. Recording it at the first start was rejected: a shard
with few keys would record a wrong count, and then refuse the corrected file. It is recorded once every shard has had a leader.

## What else was trusted

| Input | Fault | Now |
|---|---|---|
| Layouts and hints from a peer | A foreign revision removed members | They carry the history |
| Layouts from an admin port | Supervisors stored those of one random node | Only those of the majority's origin |
| `members.json` | It outlived the node directories | It records the origin, which the start compares with the running nodes |
| The nodes of a shard at revision 0 | No entry records them, so a node with a shorter list needed fewer votes | A hash in the history |
| A command's cluster file | `backup` omitted shards | Each status is compared with it |
| The logs in `recover` | The highest term won, from any history | Different origins are refused |
