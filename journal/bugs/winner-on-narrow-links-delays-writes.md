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

**Open.** Seeds 170204239 and 170210715 still miss the limit, with E = 1 s and a winner whose links carry 5.0 and 2.9 KB/s. The lease is in time, but the first write is acknowledged after 2.1 and 2.6 E.
In both, the winner must first copy earlier entries to followers that rejected its append. Its probes are too small to reveal the narrow links before the election.
The forced fault above did not reproduce this in 2,400 runs from 2.9 to 5.9 KB/s, and no further fix was tried.
In seed 172409797 a slow leader handed over to a node with links of 3.1 KB/s, which had no lease 3 E after its election. The seeds are those of 0.3.0. `TestKnownIssueWinnerOnVeryNarrowLinksResumesLate` forces the fault with narrow links from the winner to two followers that lack entries.

Seed 1000090573743 at ecb21156 has the same effect with adaptive promises from 100 ms: the winner's links carry 9.7 KB/s, it has a lease in time, and its writes exceed a `request_timeout` of 150 ms.
A test ran that seed, and skipped it if it passed, so any change of a message could end the check unnoticed. A second scenario of the test above replaces it, and fails if no run is late.
