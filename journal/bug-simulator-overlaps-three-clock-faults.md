# The simulator can overlap faults of three clocks

**Found by** the simulator, in seed 124018589 at 41f0634, as an early expiry by 0.13 ms.

**Cause.** The clocks of follower 5 stepped by 501 ms. Half a millisecond later, before any response showed that step, the clocks of the leader and of follower 2 began to run twice as fast, and the leader's
responses were held for 80 ms. Three of five clocks thus agreed on an interval that had not passed. Log time gained about 70 ms once, and then advanced at the true rate.

**Fix.** The nodes need none, and none is possible: the readings of these three clocks would be the same if that time had passed. The promise covers faulty clocks on a minority, and request IDs are kept at least 1.5 s longer anyway.
The simulator is unchanged, so a sweep can rarely report this again. `canAccelerateFollower` would have to count a stepped clock as faulty until the leader has received a reading from after the step.

**Test.** None. `leasekv-sim trace 124018589` shows it at that commit.
