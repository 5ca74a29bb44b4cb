# `recover` ruled out a loss during the replacement of a single voter

**Found by** a model tester.

**Symptom.** The move of a shard's only voter was interrupted after the promotion, and the old machine failed. The new node committed the removal and a debit alone, and then lost its disk.
With an outdated cluster file, `recover --force` printed "No acknowledged write is lost", and the balance returned from 40 to 100.

**Cause.** The assessment assumed that a shard of two nodes permits no change of voters. It permits a removal while one voter replaces the other.

**Fix.** In that state, either voter counts as a possible holder of later writes. The old one does too, because `member cancel` can remove its successor.

**Tests.** Three cases of `TestRecoveryAssessment`, of which two fail without the fix.

**Cost.** In that state, `recover` warns of a possible loss even if the removal never happened.
