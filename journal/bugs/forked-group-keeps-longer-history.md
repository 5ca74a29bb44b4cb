# The longer history of a forked configuration group prevailed

**Found by** a model's review of the repair of conflicting histories.

**Cause.** Machines pass on the document with the highest revision, and emptying nodes does not remove their copies. If the operator chose the shorter history, the other's users and settings stayed.
The group then refused every write, because it had seen a later revision than its own, and `recover` found nothing to do, because the group had a leader.

**Fix.** `recover` reads each machine's copy, and then the document in the leader's log. A copy of that epoch with a higher index, or the same index and other users or settings, proves a fork. A new epoch then continues from the log.

A document does not name its ancestors, so the log may also be a mere predecessor that lacks a removal. The new users are therefore those on which both histories agree, and `recover` lists the others before `--force`. An offline edit that is newer than both takes precedence.

**Tests.** `TestRecoverEndsAForkOfTheGroupWithoutReadmittingAUser`, which writes the other history's document instead of rolling back a volume, and `TestIntersectionKeepsOnlyTheAccessThatBothGrant`.

**Cost.** Each `recover` fetches one document from each machine. A user that only one history has added must be added again. A leader of 0.4.0 does not report its log's document.

## Before that `recover`

Within one epoch the revision of the users only rises, so a later document with a lower one proves a fork. A supervisor or node that gets such a document keeps its revision of the users, and only the access that both versions grant.
If that would leave no admin, it keeps its own users. `TestLongerHistoryOfAForkedGroupUndoesNoLaterRemoval` and `TestOnlyALowerRevisionOfUsersInOneEpochIsRestricted` show it. A node parses the users once more for each change of them.

**Open.** That attempt does not help if the longer history also has the later change of users: `TestKnownIssueLaterUsersOfAForkedGroupReadmitARemovedUserUntilRecover`. Its document then equals a valid successor in which an operator has restored the user, and machines must accept those from each other while the group has no leader.
The machines of the longer history also keep their users, because they take no document with a lower index, and its settings prevail everywhere. A list of ancestors in the document could detect these cases. It was not built: a writer of 0.4.0 drops unknown fields.
