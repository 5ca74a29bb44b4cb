# `member move` succeeds while another plan fills its source

**Found by** a model tester of the configuration group. The machine was reported as retired, and later received voters.

**Cause.** A command was validated only against committed layouts.

**Fix.** `checkRunningPlans` runs inside the update of the document. It refuses to empty a machine that a plan fills, to fill one that a plan empties, and to drain the last voter that can lead.

**Test.** `TestEachSuccessfulOneOfConcurrentMovesEmptiesItsMachine`, and the others in its file. The same check in the simulation of plans passed without the fix, because cancellations are too frequent there, so it was dropped.
