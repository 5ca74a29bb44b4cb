# A leader kept its lease after measuring its clock as slow

**Found by** a model tester of the documented limits. At a fifth of the real rate, an isolated leader answered a stale value after it had logged `drift-exceeded`.

**Cause.** The measurement only produced an event.

**Fix.** A follower whose clock was provably too fast in two consecutive intervals does not count toward the lease. One interval would also react to a tolerated pause. An interval ends as soon as it decides, after at least E/10 on the follower's clock.
After five such intervals without a majority the leader hands over, and leadership does not return to a node that is measured as slow.

A drift that begins less than two intervals before a cut cannot be measured.

**Tests.** `TestLeaderWithSlowClockHoldsNoLease`, `TestLeaderWithSlowClockHandsOver` and `TestLeaseSurvivesToleratedClockFaults`. The case passes on real processes.

**Cost.** One more quorum computation for each confirmed round.
