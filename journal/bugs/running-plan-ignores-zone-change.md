# A running move puts a majority into one zone after `member zone`

**Found by** a model tester of the zones. The move succeeded without a warning.

**Cause.** Only the command checked the zones.

**Fix.** The plan records that it refuses the risk. The reconciler repeats the check before each step, and cancels the plan, which also removes its learners. Plans that 0.4.0 has stored run unchecked.

**Test.** `TestStepsAreCheckedAgainstThePresentZones`, `TestCorrectedZoneCancelsAMoveThatWaitsForItsLearner`. A first fix missed the step that already waits for its learner.
