# Every write of a slow shard ended `UNCERTAIN`

**Found by** a model tester. With 300 ms of lag on all loops, or 450 ms for each message, five of five writes were uncertain and applied.

**Cause.** A confirmed commit takes two round trips, and the commit between them did not count as progress.

**Fix.** An advance of the leader's commit index restarts the timeout.

**Tests.** `TestCommitBetweenTwoSlowRoundTripsIsProgress`. On real processes five of five writes succeed under both faults.

**Cost.** A shard that stalls between the two round trips answers one round trip later.

**Values near 1 MiB.** 500 clients wrote 1,000 such values to one shard without an error. The load of 64 shards on one saturated disk was not repeated.
A single disk operation that outlasts the timeout on a majority looks like a stall until it ends, so any bound on the reply to a stalled shard also ends such a write as `UNCERTAIN`.
