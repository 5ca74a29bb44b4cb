# Every write of a slow shard ended `UNCERTAIN`

**Found by** a model tester. With 300 ms of lag on all loops, or 450 ms for each message, five of five writes were uncertain and applied.

**Cause.** A confirmed commit takes two round trips, and the commit between them did not count as progress.

**Fix.** An advance of the leader's commit index restarts the timeout.

**Tests.** `TestCommitBetweenTwoSlowRoundTripsIsProgress`. On real processes five of five writes succeed under both faults.

**Cost.** A shard that stalls between the two round trips answers one round trip later.
