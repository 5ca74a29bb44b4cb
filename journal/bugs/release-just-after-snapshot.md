# A leader released just after its snapshot was installed

**Found by** the simulator, in seeds 112295118 and 112369360 at 41f0634. All nodes lagged, and reads had not resumed after 2 E plus the time of the copy.

**Cause.** A new leader needed a follower that needed a snapshot, and another follower reached a voter that the leader did not. The rule for a stalled commit releases to such a follower, but waits while a takeover makes progress.
The [timeout for a missing lease](slow-minority-delays-resumption.md) bypassed that wait after 0.7 E. The leader released one round trip before its first commit, and the second election took 0.6 E.

**Fix.** That rule does not apply to a takeover that has made progress within E/4 and sends no snapshot. The rules for a slow or congested leader still do.
A leader that is still sending a snapshot after 0.7 E releases as before, because the other majority may need none. If that copy was about to end, the second election can still exceed the bound.

**Cost.** A takeover that stalls just after its snapshot releases up to E/4 later. One whose follower keeps receiving missed entries is finished, although another majority might serve sooner.

**Test.** `TestLeaderKeepsTermOnceItsMajorityHasTheSnapshot` in the simulator fails for 8 of its 25 lags without the fix.
