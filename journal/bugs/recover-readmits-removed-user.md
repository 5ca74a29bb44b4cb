# A recovery of the configuration group readmits a removed user

**Found by** a model's review of the journal. If only the lost machines held a removal, the new group continued without it.

**Fix.** Each `user` command also writes the operator's `users.toml`. A new epoch takes that file if its revision is higher.

**Open.** On a host without that file, nothing that `recover` can reach holds the change.

**Test.** `TestOutdatedMachineReadmitsNoRemovedUser`.
