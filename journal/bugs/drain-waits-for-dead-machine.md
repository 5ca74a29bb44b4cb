# `drain` waits for a dead machine instead of warning

**Found by** a model tester of maintenance. With m1 drained and m3 dead, `drain m2` and its plan never ended.

**Cause.** The wait for a drained leader to hand over had no end, even without a running candidate.

**Fix.** After its timeout it continues only while an undrained voter responds. The check of the quorum then prints `do not stop`.

**Test.** `TestDrainWarnsIfTheOnlyOtherCandidateIsDown`.
