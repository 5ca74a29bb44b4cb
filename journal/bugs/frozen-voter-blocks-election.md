# A voter with stopped clocks kept a healthy majority from electing

**Found by** a model tester of elections. A node that reached a majority only through a voter with frozen clocks blocked all other campaigns without end.

**Cause.** A voter reported support if it could vote once its timeouts had passed, which they never do on a stopped clock. For the same reason such a voter never forgot the first contender, and never repeated its own requests.

**Fix.** A voter that waits for a timeout on stopped clocks reports that it cannot vote. While its clocks stand still it ignores the order of contenders, and does not campaign.
A limit on the time for which one contender may block others was rejected: three variants of it split votes and violated P5 in the simulator.

**Tests.** `TestVoterThatWaitsOnStoppedClockSupportsNobody` and `TestVoterWithStoppedClockIsBlockedByNoContender`.
On real processes, reads resumed after 2.1 s.

**Cost.** A node with stopped clocks does not become the leader. It could hold no lease anyway.
