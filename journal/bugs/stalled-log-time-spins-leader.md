# A leader spun while log time stood just before an expiry

**Found by** the simulator, in seed 2000000061121, which exceeded its limit of steps. The clocks of both followers were frozen, and the leader ran an iteration every microsecond. It was not run on real processes.

**Cause.** `computeTickTime` slept for the log time that remained until the next expiry, which was 1 ns. Log time advances only as far as a majority of the clocks confirms.

**Fix.** A positive remainder is at least 1 ms. The only other deadline in log time, that of holds, had a minimum already.

**Tests.** `TestLeaderSleepsWhileAnExpiryIsImminent`, `TestStalledLogTimeDoesNotSpinTheLeader`.

**Cost.** The entry that expires a key can be 1 ms later.
