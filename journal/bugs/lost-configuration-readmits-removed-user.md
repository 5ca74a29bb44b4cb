# A removed user was admitted after every machine had lost the configuration

**Found by** a model checker of [the fix for a discarded document](return-after-restore-admits-no-user.md), on real processes. Release 0.4.0 has it too.
The operator removed a user, restored a backup, and put the earlier `node-ID/` directories back. The running processes kept refusing that user. After a restart of the machines, every gateway and monitor port admitted it.
Deleting `configuration/` on every machine has the same effect.

**Cause.** Only the document and the operator's file hold a change of users. A cluster without a document uses each machine's installed `users.toml`, as before `adopt`.

**Open.** No fix was tried, for lack of time. The identity directory records the revision of the users, so a machine could refuse an older file. It would then admit nobody, including the admin who must run `adopt`, until the current file is installed.

**Test.** `TestKnownIssueMachinesThatHaveAllLostTheConfigurationAdmitARemovedUser`.
