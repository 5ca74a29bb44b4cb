# Resent chunks delay heartbeats on a narrow link

**Found by** the simulator. The majority needed a snapshot of 6 MiB over links of 100 KB/s, and each disk job of the receivers took 3.5 s. The shard did not serve within 60 E. It was not run on real processes.

**Cause.** A receiver acknowledges a chunk once it is stored, but a heartbeat at once. The sender takes a chunk for lost if a later heartbeat is acknowledged first, so a slow disk causes a resend.
The acknowledgements of the originals then open the window while the duplicates still occupy the link. Heartbeats wait behind three chunks of 2.6 s each instead of two, the leader loses its quorum,
and the next term restarts the copy. So slow disks raise the [bandwidth that a copy needs](snapshot-senders-alternate.md).

**Attempt, undone.** After a resend, the sender sent nothing until the follower had acknowledged the next heartbeat. That ended both outages below, but made most other copies to slow disks slower.
These are the simulator's seconds until the shard served, with the default timing, before and with the change. A run ended after 600 s.

| Link | Disk jobs of 0.7 s | 1.5 s | 2.5 s | 3.5 s | 4.5 s |
|---|---|---|---|---|---|
| 100 KB/s | 76, 137 | 82, 142 | 88, 88 | down, 221 | 165, 230 |
| 120 KB/s | 63, 114 | 70, 120 | down, 180 | 135, 186 | 169, 247 |
| 150 KB/s | 52, 93 | 58, 98 | 105, 147 | 114, 114 | 146, 206 |
| 200 KB/s | 45, 75 | 82, 113 | 89, 89 | 114, 156 | 146, 196 |
| 1 MB/s | 20, 20 | 42, 42 | 69, 69 | 95, 95 | 126, 126 |

A longer resend timeout was not tried: resends also renew the receiver's deadline and trigger its reports of a busy job, which keep the takeover alive.
A full fix would acknowledge the receipt of a chunk separately from its storage, which changes the peer protocol.

**Fix.** The resends remain, but no longer end the term: while a takeover needs a snapshot, a stored chunk counts as an answer for the quorum timeout.
On real processes at 400 KB/s, a shard with `fast` then served after 25 s. One with `fixed-1s` still did not: a single chunk takes most of its timeout.

**Test.** `TestTakeoverKeepsItsTermWhileAMajorityStoresChunks` in the simulator.
