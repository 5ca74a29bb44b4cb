# Under lag, every new leader released while it wrote the snapshot that its majority needed

**Found by** a model tester of elections. A bare majority lagged by 300 ms, and one of its nodes was behind the log. After 130 s and nine elections, no lease existed.

| Cause | Fix |
|---|---|
| Work on the snapshot extended the takeover only if a disk job had begun within one heartbeat interval, which is less than one lagging iteration | Any step since the last check counts |
| Each iteration encoded 64 KiB | A snapshot that something waits for encodes 32 MiB for each second by which its step is late, up to 8 MiB |
| The window opened only if a round trip was shorter than a heartbeat interval, so one chunk was sent in each | Until the first commit, the window's period is twice the shortest round trip, up to E/4 |

On processes, the first leader now keeps its term, and has a lease 59.5 s after the failure. Writing the snapshot of about 32 MiB takes 3.6 s, and sending it 40 s, because the event loop reads
256 KiB from a peer in each iteration. That was [shortened later](lag-bounds-snapshot-rate.md). A catch-up under lag that no takeover waits for still sends one chunk in each round trip.

`TestEncodingOfASnapshotExtendsATakeoverUnderLag` and `TestLaggingTakeoverCompletesItsSnapshotInOneTerm` fail without the fix.
