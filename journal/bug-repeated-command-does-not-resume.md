# A repeated command did not resume

Found by a model tester of the operator's tools. `member add` refused its own node once that voted. `restart` starts from the first machine, because it records no progress.

`member add` accepts the shard's latest addition. `restart` is unchanged: skipping nodes could leave them on a binary or cluster file that was corrected between the runs. `member remove` and `replace` still refuse a node that is gone; `member resume` completes them.

Test: `TestAdditionResumesAfterThePromotion`. On real processes the `add` case passes, and the `restart` case fails. No cost.
