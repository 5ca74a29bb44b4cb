# A winner on narrow links delayed writes

**Found by** the simulator, in seed 111462023 at bf1060f. A healthy majority had a lease within 2 E, but no acknowledged write.

**Cause.** E was 1 s, heartbeats were 25 ms apart, and the links of the node with the best log carried 5.8 KB/s. They were fast while idle, so the node won. The election's messages then filled their queues, which dropped
its first entries twice, and heartbeats and pings kept them nearly full. A leader needs 2.4 s to find itself slow.
Most of those pings were electability checks, which the late commit had started. The leader repeated them with every heartbeat, several times per round trip, and each caused an answer from every voter.

**Fix.** The leader repeats a check only after the follower's round trip, or after E/10 if that is shorter.

**Measured** with that fault forced, on 1,000 seeds for each of seven rates from 3.6 to 9.1 KB/s: 90 misses before, all from 5.3 to 7.1 KB/s, and none after.
Sending vote requests half or a quarter as often was tried first, and raised the misses from 33 of 1,800 to 85 and 59.

**Cost.** On a link whose round trip exceeds half a heartbeat interval, each lost check delays a handover by up to a round trip, and at most E/10.

**Test.** `TestWinnerOnNarrowLinksResumesWritesInTime` in the simulator.
