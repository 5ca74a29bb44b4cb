# A retirement chose a dead destination

Found by a model tester of the operator's tools. `member move` without destinations compared only node counts, and then waited for a dead machine.

Default destinations need a responding node.

Test: `TestRetirementAvoidsAStoppedMachine`. The case passes on real processes. No cost.
