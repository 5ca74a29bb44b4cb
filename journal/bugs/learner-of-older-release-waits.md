# A learner of an older release was "catching up" without end

**Found by** a model tester of the operator's tools. During an upgrade, `member add` put a node on a machine of 0.4.0 into a shard with feature version 5. The plan reported `is catching up: it has applied index 0 of 9` forever.

**Cause.** The learner cannot take that log, and the wait did not compare the versions.

**Fix.** The wait names the machine to upgrade and both versions. The plan is still accepted, and `plan cancel` ends it.

**Test.** `TestWaitForALearnerNamesAnUnsupportedFeatureVersion`, and the tester's script on real processes.

**Open.** The command does not refuse such a machine at submission, and the test above shows the wait. In a checker's run, the shard served meanwhile, and the plan finished by itself after the machine's upgrade.
