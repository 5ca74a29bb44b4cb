# Two leaders alternated, and no snapshot finished

**Found by** a model tester, on real processes with `fast`. Two of five voters held the data, and the majority needed a snapshot at about 20 Mbit/s for each follower. The two released to each other every 4 s, and no write succeeded in 80 s. a048044 passed.

**Cause.** A snapshot delays its sender's heartbeats, so the idle holder seemed faster, and each term restarts the transfer. The simulator showed three rules that end it, also with the default timing:

1. A takeover has no lease, which counted toward the [release of a congested leader](release-behind-queued-appends.md).
2. On slower links, a chunk outlasted the limit for a stalled commit.
3. A sender abandoned its transfer if no heartbeat was answered for E/2, although chunks were being stored. a048044 has that rule too.

**Fix.** A leader whose predecessor named a successor does not hand over for slowness while its first commit needs a snapshot. So the first sender may try another node, which then finishes.
A lost quorum, a stalled disk, or E without progress still ends that term. A transfer that has begun continues until the follower has neither responded nor stored a chunk for E.
Exempting only the missing lease fixed one of eight failing rates in the simulator.

**Tests.** `TestTakeoverCompletesSnapshotOnSaturatedLinks` in the simulator. On real processes, with 40 MiB of data and 20, 40 and 50 Mbit/s for all links together, the shard served after one release and 35, 19 and 15 s.

**Cost.** A successor on narrow links finishes its copy even if another holder would be faster. A transfer to a failed follower keeps its buffers for E instead of E/2.

**What remains.** At least two chunks of 256 KiB are in flight. If a heartbeat waits too long behind them, the leader loses its quorum, and the transfer restarts without end.
In the simulator that happens at 800 KB/s but not 900 KB/s with `fast`, and at 70 KB/s but not 100 KB/s by default. Real processes showed it too, also with a048044. It was [fixed later](holders-of-a-long-tail-hand-over-forever.md#narrower-links).
Two changes were considered and not tried. A smaller window would slow every transfer over a long round trip. A leader that kept its term for a snapshot could hold back a better majority for the whole copy.
