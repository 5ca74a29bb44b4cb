# What was deleted, and which modes remain

The configuration group, the incarnation and the support of older programs were each optional, and many fixes reconciled their combinations. Line counts exclude tests.

## Deleted

| Change | Added | Deleted | What went |
|---|---|---|---|
| [One source of users](single-source-of-users.md) | 975 | 945 | The supervisor's marks and surveys (`installed_users.go` 77, `restored_users.go` 76), the minimum revision (60) and its record (28), the choice between file and document (80), offline edits (63), and a gateway's survey of all machines |
| One source of settings | 138 | 24 | A key's dependence on each machine's file. The added lines migrate a document of 0.5.0, and refuse an ignored edit |
| No program before 0.5.0 | 119 | 176 | Peer protocol 5, the checks of zones, moves and histories for each node's release, the choice of a seed by its version, and the repair of documents that 0.4.0 wrote |
| [A slot table in every shard](slot-tables-everywhere.md) | 430 | 437 | The three proofs that no slot has moved, the two later repairs of a shard without a table, `recover`'s separate path without a group, and a feed's proof by a missing table. The added lines create the table, and reassign without the group or a shard |
| [One source of members](#members) | 224 | 454 | Changes of members without a group, with their checks for colliding ports (51) and against the cluster file (51); the writing and rebuilding of `members.json` (75) and the supervisor's polls of layouts (49); relayed layouts (70); `LEASEKV_ADOPT`; three allowances for nodes before 0.5.0 |
| No record of a lost group | 39 | 101 | `history/group` (32), the search for it and for the group's identity file (24), and the advice after a restore on new hosts (16) |

The estimate was 1,500 lines for the first two. They removed states, but no net lines: the confirmation, the operator's certificate and the checks of an upgrade are as large as the evidence that they replace.

## Settings

Marking every key as set by a command was the first idea. A restore gives such keys of the target precedence over the backup's, so it would have restored none. The document has one flag instead.
A document of 0.5.0 holds the values of its adoption, which an edit of the files may have outdated. Binding those could shorten `request_id_retention`, so the migration takes the values in effect, once all nodes agree.

## Members

A supervisor had two loops: one stored documents, and one stored the layouts that nodes reported. Commands likewise either stored a plan or made the steps themselves. Only the first of each is left.

| Question | Decision |
|---|---|
| Should supervisors adopt a cluster without a group by themselves? | No. It looks like one that has lost every document, where that would reset the settings unnoticed, and with TLS it needs the operator's users. It would also race with a restore of single shards. `status`, `backup` and each refused command name `adopt` |
| How does an old file find the cluster? | Self-healing replaces every node of a file over time, while the machines stay. So a client that finds no node asks the machines' monitor ports. The gateways' ports were rejected, because a machine's certificate is no user there |
| May a wiped machine take the document of a lone survivor? | Only from `recover --force`. My first version offered it to every empty node, and an abandoned `recover` then blocked a later `init`. It now goes only to the machines of missing voters |

## Refusing older programs

The hellos and the admin requests of 0.4.0 and 0.5.0 are equal, so no header identifies the release.

| Program of 0.4.0 | Refused by |
|---|---|
| A node, towards a command | Its supported feature version |
| A node, towards a peer | The new node exits if its log has feature version 4, and the peer speaks protocol 6. Dropping the old node's messages was rejected: one upgraded leader would stop its shard |
| A command or supervisor | Only a write of the document that would drop fields. Its other requests are served |

## Modes that remain

| Mode | Why |
|---|---|
| A cluster without an incarnation, which only 0.1.0 created | Its rolling upgrade from 0.5.0 must work, so new nodes must run without one. The incarnation is in every Raft message and every feed's name, and pinned clients take a change for a restore. Assigning one therefore needs a new epoch in all shards and a restart of the applications, which a backup and a restore already provide |
| Nodes without a supervisor, and so without a group | `leasekv node` is documented, and most fault scripts use it. Such a cluster serves, and can be backed up, restored and recovered, but cannot change |
| A state without a slot table | Stored logs and backups have none, nor has a shard until all its members are upgraded |
| Reading `members.json`, and the gossip of all layouts | A cluster of 0.5.0 before `adopt` uses them |
| The layouts that peers state to an empty node | They keep `init`, `restore` and `recover --start-empty` from replacing members that the cluster file lacks, even if every document is lost. They no longer decide what a machine runs |
| Layouts and hosts in the cluster file, and its rewriting by `member` | It is the only address book once all its machines are retired. An edit of a host is how a lost machine gets a new address before the group can run |
| The feature versions before 5 | A new shard and a stored log pass through them, so their checks also serve this release |
