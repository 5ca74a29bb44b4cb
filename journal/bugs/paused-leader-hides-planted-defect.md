# A chaos test misses the planted defect `shared-read-ignores-expiry` now and then

**Found by** a model checker, in one of three runs on two loaded cores.

**Cause.** The gateway answered no read after the pause of its leader, so the lease decided nothing. The likely reason is that the leader stopped while its table was locked.

**Fix.** The scenario checks that the gateway still reads the paused leader's memory, and otherwise resumes the leader and pauses it again. Two of 60 runs needed that, and all passed.

**Test.** `TestScenariosDetectPlantedDefects`.
