# What was deleted, and which modes remain

The configuration group, the incarnation and the support of older programs were each optional, and many fixes reconciled their combinations. Line counts exclude tests.

## Deleted

| Change | Added | Deleted | What went |
|---|---|---|---|
| [One source of users](single-source-of-users.md) | 975 | 945 | The supervisor's marks and surveys (`installed_users.go` 77, `restored_users.go` 76), the minimum revision (60) and its record (28), the choice between file and document (80), offline edits (63), and a gateway's survey of all machines |
| One source of settings | 138 | 24 | A key's dependence on each machine's file. The added lines migrate a document of 0.5.0, and refuse an ignored edit |
| No program before 0.5.0 | 119 | 176 | Peer protocol 5, the checks of zones, moves and histories for each node's release, the choice of a seed by its version, and the repair of documents that 0.4.0 wrote |

The estimate was 1,500 lines for the first two. They removed states, but no net lines: the confirmation, the operator's certificate and the checks of an upgrade are as large as the evidence that they replace.

## Settings

Marking every key as set by a command was the first idea. A restore gives such keys of the target precedence over the backup's, so it would have restored none. The document has one flag instead.
A document of 0.5.0 holds the values of its adoption, which an edit of the files may have outdated. Binding those could shorten `request_id_retention`, so the migration takes the values in effect, once all nodes agree.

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
| Nodes without a supervisor, and so without a group | `leasekv node` is documented |
| `members.json` and the gossip of all layouts | A wiped machine, a cluster before `adopt`, and the repair after the loss of every document use them |
| Layouts and hosts in the cluster file | The shards' logs decide the members, and the file is ordered by their revisions, not by a clock. An edit of a host is how a lost machine gets a new address before the group can run |
