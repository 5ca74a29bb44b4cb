# A drained node handed over in a loop

**Found by** a model tester of elections and outages. A drained node that alone reached a majority released every 2.3 s, and won again.

**Cause.** A handover proved only that the leader reached a majority.

**Fix.** The target must pass a check through pings that it reaches a majority with working disks. A leader that chose its target turns to another that has passed.

**Tests.** `TestDrainedLeaderStaysUntilAnotherNodeIsElectable` and `TestHandoverReplacesTargetThatReachesNoMajority`. On real processes the node held its lease throughout, with no election.

**Cost.** One more round trip before a handover blocks writes.
