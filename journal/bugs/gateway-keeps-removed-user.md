# A gateway without a supervisor keeps or readmits a removed user

**Found by** model testers of the access rules. A gateway beside an application went back to older users after a failed poll, or once its own user was `read-only`. It missed `--offline` edits,
and had no bound if it reached no admin port. `leasekv gateway --config` never asked at all.

**Cause.** The poll took the document of whichever seed responded first, took omitted users for none, and treated silence as "unchanged".

**Fix.** Both forms use `UsersFollower`. Nodes serve the users that they enforce, and the follower takes only higher revisions within an incarnation. It asks every machine each 5 s, so a node that is cut off hides nothing.
Only the machines of a shard's majority confirm the users. At the start, and 30 s after the last confirmation, connections stay open but have no permissions. That also covers a restart with an old `users.toml`, without writing to a directory that may be read-only.

**Cost.** One TLS handshake with each machine every 5 s. A gateway that a firewall keeps from the admin ports, or whose user is below `read-write`, no longer serves. Requests pay nothing.

**Held writes.** A write that a gateway held for a leader executed up to 20 s after the removal. The connection of a removed user now drops its queue. After a revoked secret, a lost right to write or changed rules, a drop would make writes uncertain. The gateway instead forbids further attempts, so a write in flight gets its reply, and a held one `TRYAGAIN`.
A model tester showed that a `RESET` behind the write evaded both rules. After a change of a connection's login, any change of the users cancels its held writes.

**Tests.** `TestEveryChangeOfAUserReachesEveryProcess`, `TestOutdatedMachineReadmitsNoRemovedUser`, `TestOpenConnectionHasNoPermissionWhileUsersAreUnconfirmed`, `TestHeldWriteExecutesOnlyIfItsUserKeepsItsAccess`.
