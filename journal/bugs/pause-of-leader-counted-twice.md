# Log time counted a short pause of the leader twice

**Found by** a model tester of the core. On a busy host, without a clock fault, log time gained 34 ms, and a hold of 1 s expired after 969 ms. It was seen once, and 27 runs with paused leaders did not repeat it.

**Cause.** `Replica.Process` passes one clock reading to many steps, and the process can be descheduled between them. Two rules assumed that the reading was the newest.

| Cause | Fix |
|---|---|
| The service appended an entry during the pause. The next permit paired that entry's time with the leader's earlier reading, so the service added the pause again. Log time then stood still until the leader's own count had caught up, as in the recorded feed | The permit's reading advances by as much as the entry leads the leader's count |
| An expiry that closes a batch reads the clock again. The log clock then returned to the earlier reading, and counted the interval a second time | It keeps the later reading, unless the difference exceeds the longest interval that it counts |
| That exception used the clock that had advanced more, but an interval counts with the one that advanced less. If a suspension or a pause between the two clock calls put them on both sides of 500 ms, up to 500 ms counted twice. A unit test found this | It also keeps the later reading if the way back to it would count |

**Tests.** `TestStaleReadingDoesNotAdvanceLogTimeIfTheClocksDiffer`, `TestPermitDoesNotCountAPauseOfTheLeaderTwice` and `TestStaleReadingDoesNotAdvanceLogTime` fail without the fixes. No time used to pass inside an iteration of the simulator.
`pauseLeaderAfterClockReadings` now pauses a leader there, and detects the planted defect `permit-reading-stale` in 24 of 40 seeds. The random seeds do not draw that fault, and only the unit tests cover the other causes.

**Cost.** After a backward step of a clock by up to 500 ms, log time stands still for that long. If a pause of over 500 ms has left the leader's count behind its service's entries, writes go through the node until it has caught up, for at most as long.
