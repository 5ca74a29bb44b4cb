# Message loss delayed the handover of a slow leader

**Found by** a model tester of elections and outages. A leader that lost 70% of its messages stayed for up to 33 s.

**Cause.** Three missed heartbeats erased a follower's latency reports. In the simulator, a transfer that did start was often abandoned, because the last entries never arrived.

**Fix.** Reports outlast a silence of 3.5 s. A slow leader whose target has not caught up after at most 2.4 s releases without a successor.

**Tests.** `TestLeaderThatLosesMostMessagesHandsOver`. On real processes all 12 trials had a new leader within 20 s.

**Cost.** Such a release can discard uncommitted entries, whose writes were never acknowledged.
