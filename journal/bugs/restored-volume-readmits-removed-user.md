# A restored volume readmitted a removed user

**Found by** a model tester of the core. A machine had confirmed a removal, got an earlier snapshot of its volume, and started while the others were paused. Its gateway held a write of that user, and executed it when they returned. 0.4.0 does so too.

**Cause.** `mark-restored` and `--recover` concerned only the logs. The stored document counted as confirmed.

**Fix.** The supervisor records the revision of the users in the identity directory before it stores a document. If it starts with a lower one, a marked node directory, `--recover`, or with data but without its identity file, it stores a minimum revision beside the document, below which its nodes and gateway admit nobody.
That minimum is unknown until machines with intact data and a shard's majority have stated their documents. No shard can serve without such a majority, so the rule needs no configuration group and stops no payment that could otherwise succeed, while the admin ports work.
If every volume was restored, `recover` ends the wait, because it uses the admin ports.

**Test.** `TestRestoredMachineAdmitsNoUserUntilAMajorityHasStatedTheRevision`, for each kind of evidence, with a second start and without the group, and `TestMachinesThatHaveAllLostTheirIdentityFilesAdmitTheirUsers`.

**Cost.** One small write for each change of users. Such a start takes up to 2 s longer while a machine is silent.

**Limits.** As on a [wiped machine](wiped-machine-readmits-removed-user.md), the admin and monitor ports admit the admins of the stored users.

**Open.** An unmarked snapshot leaves no evidence if the identity directory is part of it, or with `--identity-dir=none`. Its nodes then admit the snapshot's users: `TestKnownIssueUnmarkedSnapshotWithoutAnIdentityDirectoryAdmitsARemovedUser`.
Its files equal those of an intact machine, so only a rule for every start can help. That was built, and refused the removed user. It was dropped, because it trades this for an outage of intact machines:
one that a majority needed beside a paused machine admitted its first write after 13.2 s instead of 11.2 s (3 runs each, three machines, default timing), and a lone one answered 503 on `/metrics`. Every start would also depend on the admin ports.

**Closed** by [one source of users](../single-source-of-users.md), which replaced this fix and the tests of its open part.
