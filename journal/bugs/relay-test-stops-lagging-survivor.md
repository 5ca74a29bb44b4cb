# A test of `recover` stopped its survivor too early

**Found by** a model tester. On two busy CPUs, `TestWipedMachineReplacesItsFormerNodeOnlyForRecover` failed in one of four runs, because `recover --force` did not wait for node 5.

**Cause.** The test stopped the survivor once it reported the last layout, which does not imply that its log is synced. The plan's output indicates that node 5 was still a learner in that log.

**Fix.** The test first stops another voter and commits three writes, which need the survivor's sync. Its assertions are unchanged.

**Test.** The same one, which then passed 17 of 17 runs on four busy CPUs.
