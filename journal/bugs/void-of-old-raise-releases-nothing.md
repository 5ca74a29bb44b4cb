# After an hour, `VOID` of a raise releases nothing

**Found by** a model tester of payments. The reply was `unknown`, and the amount stayed held for the rest of the week.

**Cause.** A raise was remembered only for the retention.

**Fix.** From feature version 5, a raise is remembered until the deadline of its hold, plus the retention. So is the ID of a raised hold, even if it ends earlier, because the void of a raise finds the hold by that ID. Both records thus take memory until then.

**Open.** If a later raise postpones the deadline, an earlier raise is still forgotten after the former one. Extending it takes a list of a hold's raises, and so a limit on their number and an effect in the feed for each. That was not built.

**Test.** `TestRaiseIsRememberedUntilTheDeadlineOfItsHold`.
