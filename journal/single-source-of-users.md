# One source of users

## The problem

A process took its users from the configuration document or from its own `users.toml`, whichever had the later wall-clock revision.
Each way to lose or roll back a disk then needed its own evidence: a mark file, a file with a minimum revision, a record in the identity directory, and a survey that proved the absence of a group.
Four known issues remained, in which a removed user or a revoked admin secret was admitted. The manual needed eleven cases to say when a user is admitted.

## The decision

The document is the only source, and every start confirms it: see [the rule](../docs/internals/configuration-group.md#users).
A change whose command has succeeded is stored on every machine. A majority of a shard therefore contains a holder unless all of it was rolled back, and no shard serves without such a majority.

| How to confirm | Result |
|---|---|
| Only after evidence of a rollback (0.5.0) | An unmarked snapshot leaves none |
| The supervisor asks the admin ports at every start | [Built earlier](bugs/restored-volume-readmits-removed-user.md), and dropped: 13.2 s instead of 11.2 s beside a paused machine, and no start without the admin ports |
| The supervisor passes its confirmation to the nodes through a pipe | Not built. `restart` puts new nodes under a supervisor of 0.5.0, so the nodes would need a second rule |
| A revision in each hello | Not built. A peer without a document at that time could never confirm one |
| **A statement on the peer connections** | One frame for each connection and change. The same predicate, evaluated live, serves supervisors and gateways |

Comparing revisions alone was a wrong first guess. Supervisors pass on only the revisions that concern nodes, so a restarted node is often ahead of its peers for good. The statement has a hash of the users too.

## Access without users

`init`, `restore` and `recover` used the admins of the installed file, which was the hole. They now use a certificate of the cluster's authority.

- It has the form of a machine's, with the impossible name `@operator`, so nodes of 0.5.0 complete the handshake and use the secret beside it. Commands present it whenever they can, and need no retry or detection.
- A secret that a process can check takes precedence, so roles and the audit log are unchanged in normal operation.
- It is signed in memory from `authority.pem`. A file that `certs` always writes was rejected, because a removed admin would keep it. `certs operator` writes one for 24 hours.
- Requiring that certificate stopped `init` in every set-up with its own authority. A machine's certificate could already replace the users, so it now stands in too.

## What it costs

Sixteen shards of five with TLS and the default timing, without data, on one host with a load average of 54 to 75. The builds alternated. Times are seconds, one for each run.

| | 0.5.0 | Now |
|---|---|---|
| First write after a restart of all machines | 0.58, 0.51, 0.48 | 0.49, 0.50, 0.44 |
| First login at a node that restarts beside two paused machines | 1.27, 1.27, 1.21 | 1.27, 1.25, 1.27 |
| The same at its gateway | 1.34, 1.35, 1.27 | 1.33, 1.33, 1.33 |
| `init` | 1.05, 0.97, 0.96 | 1.59, 1.59, 1.05 |
| `status`, which now signs a certificate for each connection | 0.12, 0.14, 0.10 | 0.17, 0.12, 0.10 |

- A machine that reaches no shard's majority after its start answers 503 on `/metrics`. The health checks need no user.
- A gateway without a supervisor asks one node a second, instead of also all machines every 5 s.
- During an upgrade, a peer of 0.5.0 counts as agreeing. A node refuses to start if its machine's file has changes that a document of 0.5.0 lacks.

`TestMachineWithoutEvidenceOfItsRollbackReadmitsNoUser` logs in continuously while a machine returns with intact nodes and an earlier document. It detects the planted defects `users-confirmed-alone` and `later-users-ignored`.

## What remains

- Users keep a wall-clock revision. It orders copies of the document's users in a fork, a `recover` and a `restore`, and nodes of 0.5.0 need it. Edits of the file no longer advance it.
  Ignoring the operator's saved copy in `recover` would undo a removal that only the lost machines held.
- Nodes without a supervisor have no group, and read `users.toml`.
- If the machines of a shard's majority are all rolled back without any evidence, they confirm their earlier users. So does a shard with one voter.
