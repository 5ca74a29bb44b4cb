# The simulator can overlap faults of three clocks

**Found by** the simulator, in seed 124018589 at 41f0634, as an early expiry by 0.13 ms.

**Cause.** The clocks of follower 5 stepped by 501 ms. Half a millisecond later, before any response showed that step, the clocks of the leader and of follower 2 began to run twice as fast, and the leader's
responses were held for 80 ms. Three of five clocks thus agreed on an interval that had not passed. Log time gained about 70 ms once, and then advanced at the true rate.

**Fix.** The nodes need none, and none is possible: the readings of these three clocks would be the same if that time had passed. The promise covers faulty clocks on a minority, and request IDs are kept at least 1.5 s longer anyway.
The fault generator now counts a stepped or accelerated raw clock as faulty until the leader has received a later reading. It accelerates a leader's clocks, and a follower's with them,
only if the leader is the only faulty voter or a majority stays correct. With three voters, one stepped follower and the leader had the same gap. The check is unchanged.

**Test.** `TestSteppedClockIsFaultyUntilLeaderReceivesItsReading`, which also requires the faults that a minority permits. With this change applied to 41f0634, the seed passes.
