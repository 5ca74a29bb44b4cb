# A winner on narrow links delays writes

**Found by** the simulator, in seed 111462023 at bf1060f. A healthy majority had a lease within 2 E, but no acknowledged write.

**Cause.** E was 1 s, heartbeats were 25 ms apart, and the links of the node with the best log carried 5.8 KB/s. They were fast while idle, so the node won. The election's messages then filled their queues, which dropped
its first entries twice, and heartbeats and pings kept them nearly full. A leader needs 2.4 s to find itself slow.

**Measured** with that fault forced, on 400 seeds for each of six rates from 2.9 to 9.1 KB/s. Only 5.9 and 7.1 KB/s caused misses, and a lease always followed in time.

| `heartbeat_interval` | `request_timeout` | Misses of 2,400 | Latest write |
|---|---|---|---|
| 25 ms | 150 ms | 15 | 6.2 s |
| 25 ms | 1.5 s | 4 | 3.3 s |
| 50 ms, as with `fast` | 1.5 s | 0 | Within 2 E |

**Fix.** None was tried, and the bug is open. The node won within E/6 of its campaign. A lower [limit for slow contenders](bug-slow-minority-delays-resumption.md) would approach a round trip under F1,
and slower resends would change the timing of every election.

**Test.** `TestKnownIssueWinnerOnNarrowLinksDelaysWrites` in the simulator expects the miss.
