# A write that an expired lease of the users cancelled reported a change of access

**Found by** a model that checked [the lease of a gateway's users](emptied-machine-keeps-removed-user.md).

**Cause.** Every cancellation of a held write had the same message.

**Fix.** While the users are unconfirmed, the `TRYAGAIN` names that cause.

**Test.** `TestWaitingWriteFailsOnceTheUsersAreUnconfirmed`.
