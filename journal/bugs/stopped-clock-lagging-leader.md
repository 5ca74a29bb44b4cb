# A lagging leader with stopped clocks did not hand over

**Found by** a model tester of elections and outages. With frozen clocks and 10 ms of lag, a leader stayed for more than 40 s.

**Cause.** It counted each iteration of its event loop as one millisecond.

**Fix.** It also advances its clock by the time between two responses of a follower. Running fast is safe on a leader, whose promise has no end.

**Tests.** `TestLaggingLeaderWithStoppedClocksHandsOver`. On real processes a successor held a lease after 7.6 s with 300 ms of lag, and after 2.8 s with 10 ms.

**Cost.** None. A leader that also receives no response has no measure of time at all, and releases only after 0.7 E of counted iterations.
