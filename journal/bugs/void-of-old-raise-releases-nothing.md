# After an hour, `VOID` of a raise releases nothing

**Found by** a model tester of payments. The reply was `unknown`, and the amount stayed held for the rest of the week.

**Cause.** A raise was remembered only for the retention.

**Fix.** From feature version 5, a raise is remembered until the deadline of its hold, plus the retention. So is the ID of a raised hold, even if it ends earlier, because the void of a raise finds the hold by that ID. Both records thus take memory until then.

**Postponed deadlines.** The first fix still forgot an earlier raise when a later one postponed the deadline. The raises of a hold now form a linked list, and a postponement extends the last 1,000. It adds a margin of the remaining duration, so that raises which each renew `HOLD` cost one pass for each such duration, and not one each. A list in the hold's own record was rejected, because every capture would copy it into the feed.

**Over 1,000 raises.** The older ones were still forgotten. The pass now stores the next raise among the open holds, due at once. The leader's expiry command for it extends the next 1,000, with the feed event `raises-extended`.
That cursor is replicated, and moves and is restored with its slot. `HOLDS`, exports and the feed's effects omit it, and the count of holds includes it. The pass has until the former deadline plus the retention.
One unbounded pass was rejected because it would stall the shard, and a limit on raises because it would decline payments.

**During an export.** A model checker found that a cursor could reach a target with members of 0.4.0, if the source rose to version 5 during the export. Like the other extended records, the list now waits for the end of that export. A raise made meanwhile is remembered only for the retention, as in 0.4.0.

**Tests.** `TestExportThatBeganAtAnOlderFeatureVersionGetsNoRaiseCursor`, `TestEveryRaiseOfALongListOutlastsAPostponement`, `TestRaiseIsRememberedUntilTheDeadlineOfItsHold`, `TestRaisesAreRememberedAfterLaterRaisesPostponeTheDeadline`.
