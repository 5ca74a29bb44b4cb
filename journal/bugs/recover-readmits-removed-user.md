# A recovery of the configuration group readmits a removed user

**Found by** a model's review of the journal. If only the lost machines held a removal, the new group continued without it.

**Fix.** Each `user` command also writes the operator's `users.toml`. A new epoch takes that file if its revision is higher.

On a host without that file, `recover` also takes the newest users that a responding machine enforces. A gateway beside an application states its revision in each poll, and the nodes remember the highest for 30 s.
If that exceeds the revision which `recover` would install, it modifies nothing, not even a shard. The gateway does not supply the users, because it has no right to change them. The operator continues with the current file, or with an offline edit.

**Open.** If no such gateway has polled a survivor, nothing that `recover` can reach differs from a run without the change, in which it must succeed. The `user` command has then exited with 1, and named the survivor as unconfirmed.

**Cost.** A user with the role `gateway` can state any revision on an admin port, and so block the recovery of the group while it keeps doing so. [Lower roles cannot](user-blocks-recover.md).

**Tests.** `TestOutdatedMachineReadmitsNoRemovedUser`, `TestRecoverRefusesUsersThatAreOlderThanThoseOfAGateway`.
