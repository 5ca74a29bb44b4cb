# After an hour, `VOID` of a raise releases nothing

**Found by** a model tester of payments. The reply was `unknown`, and the amount stayed held for the rest of the week.

**Cause.** A raise was remembered only for the retention.

**Fix.** From feature version 5, a raise is remembered until the deadline of its hold, plus the retention. So is the ID of a raised hold, even if it ends earlier, because the void of a raise finds the hold by that ID. Both records thus take memory until then.

**Postponed deadlines.** The first fix still forgot an earlier raise when a later one postponed the deadline. The raises of a hold now form a linked list, and a postponement extends the last 1,000. It adds a margin of the remaining duration, so that raises which each renew `HOLD` cost one pass for each such duration, and not one each. A list in the hold's own record was rejected, because every capture would copy it into the feed.

**Tests.** `TestRaiseIsRememberedUntilTheDeadlineOfItsHold`, `TestRaisesAreRememberedAfterLaterRaisesPostponeTheDeadline`.
