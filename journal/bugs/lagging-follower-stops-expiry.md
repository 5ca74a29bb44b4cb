# A lagging follower stopped expiry

**Found by** a model tester of [the majority rule for log time](request-id-early-expiry.md). While a follower of the leader's majority lagged 600 ms, log time ran at 2% of real time, and `status` showed nothing.

**Cause.** An interval of more than 500 ms between two responses confirmed no time, as if the follower's clock had stepped. Other followers could not make up for that, because a majority must agree.

**Fix.** Such an interval confirms 500 ms. The bound on a fast leader's gain already allows that much for the interval in progress, and the leader's clocks still limit log time if the follower's did step.

**Test.** `TestLogTimeAdvancesWithLaggingFollowerInMajority`. On real processes, log time ran at 69% of real time under that lag, and at 90% instead of 49% with a fifth of the messages lost.

**Cost.** None.
