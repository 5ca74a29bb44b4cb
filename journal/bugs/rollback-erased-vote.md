# An erased vote gave one term two leaders

**Found by** a model tester of the documented limits. Three nodes panicked at every start, or lost a debit after a full restart.

**Cause.** A rolled-back node whose restart check had timed out helped to elect the next term, which it had already voted in. The returning nodes had a higher last term, and won.

**Fix.** Such a voter makes the candidate skip a random 4,096 to 8,192 terms, and no node votes for a log that contradicts its commit. The voter draws the gap, so competing candidates choose the same term.
Raising the voter's own term was rejected, because a restarted node behind a cut would depose the leader on its return. A gap from the wall clock would put that clock into the core.
If the erased term followed a gap too, the two collide with a probability of about 1 in 4,096 for each erased term; otherwise the conflict is detected.

**Tests.** `TestErasedTermIsNotReused` and `TestNoVoteForLogWithoutOwnCommit`. The case passes on real processes, with the rollback hidden from the checks of storage.

**Cost.** Terms jump after a restart while voters are missing. After about 80,000 such elections in one epoch, terms are consecutive again. The gap travels in a field that a048044 ignores.
