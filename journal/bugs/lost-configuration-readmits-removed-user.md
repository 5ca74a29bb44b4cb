# A removed user was admitted after every machine had lost the configuration

**Found by** a model checker of [the fix for a discarded document](return-after-restore-admits-no-user.md), on real processes. Release 0.4.0 has it too.
The operator removed a user, restored a backup, and put the earlier `node-ID/` directories back. The running processes kept refusing that user. After a restart of the machines, every gateway and monitor port admitted it.
Deleting `configuration/` on every machine has the same effect.

**Cause.** Only the document and the operator's file hold a change of users. A cluster without a document uses each machine's installed `users.toml`, as before `adopt`.

**Fix.** A machine that starts without a document compares its `users.toml` with the revision that its identity directory records. If the file is older, it logs the remedy and stores an unknown minimum revision, as on a restored volume.
A current file ends that state without a restart. So does any document, because the users of an `adopt` or a `restore` can have a lower revision. Admins keep the admin ports meanwhile.

**Cost.** Such machines serve no user until the operator acts, even if the change that their file lacks has only added a user. `status` shows every shard as `ok` meanwhile.

**Open.** The admin and monitor ports admit the admins of the older file. No record remains after `machine reset`, without an identity directory, or if only 0.4.0 has run there.
A machine that discards its document while it runs is checked only at its next start.

**Tests.** `TestMachinesThatHaveAllLostTheConfigurationRefuseAnOutdatedUsersFile`, `TestKnownIssueResetMachinesThatHaveAllLostTheConfigurationAdmitARemovedUser`, `TestKnownIssueStatusSucceedsWithARevokedSecretAfterTheLossOfTheConfiguration`.

**Closed** by [one source of users](../single-source-of-users.md), which replaced this fix and the tests of its open part.
