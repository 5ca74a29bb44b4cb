# Every write of a slow shard ended `UNCERTAIN`

**Found by** a model tester. With 300 ms of lag on all loops, or 450 ms for each message, five of five writes were uncertain and applied.

**Cause.** A confirmed commit takes two round trips, and the commit between them did not count as progress.

**Fix.** An advance of the leader's commit index restarts the timeout.

**Tests.** `TestCommitBetweenTwoSlowRoundTripsIsProgress`. On real processes five of five writes succeed under both faults.

**Cost.** A shard that stalls between the two round trips answers one round trip later.

**Values near 1 MiB.** 500 clients wrote 1,000 such values to one shard without an error. Nor was a write uncertain in runs of 15 s with all nodes on three CPUs of a busy host: 288 connections on 48 shards, 256 on 16 shards (also with `fast`, and on a048044),
pipelines of 32 values, and `MSET`s of 1 MB. Leaders changed in several of them, and two writes got `CLUSTERDOWN`. TLS was not tried.
A single disk operation that outlasts the timeout on a majority looks like a stall until it ends, so any bound on the reply to a stalled shard also ends such a write as `UNCERTAIN`.

**Disks that are slower than the timeout.** With a delay on all five disks, eight clients sent debits for 25 s, and repeated each until it was acknowledged:

| Delay of a disk operation | `request_timeout` | Acknowledged | `UNCERTAIN` |
|---|---|---|---|
| 1.2 s | 1.5 s | 88 | 0 |
| 1.8 s | 1.5 s | 0 | 120 |
| 1.8 s | 2.5 s | 57 | 0 |

The second row is that case, and breaks no promise. The leader answered all 475 reads, each request ID was charged once, and a write succeeded 0.25 s after the fault ended.
Only a longer timeout acknowledges such writes, and it delays the replies of a stalled shard equally. So it remains a [setting](../../docs/commands.md#overload).

**Open: large values on such disks.** With 0.1, 0.4 and 1 s for each disk operation, all 48 writes of 1 MiB succeeded. With 3 s, one ended `UNCERTAIN` after 7.5 s and was applied whole, while reads continued
(`large_write_uncertain_on_slow_disks`). Its extension of 6 s counts from its admission, and after that each operation has one `request_timeout`. Counting the extension from each
progress should cover operations of up to 7.5 s, but was not tried. The README lists this as a known issue.
