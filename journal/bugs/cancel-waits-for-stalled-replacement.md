# A cancellation waited for a stalled replacement

A model tester of the operator's tools found this by reading. `plan cancel` and `member cancel` completed every replacement that voted and responded.
That step [waits](voter-removed-for-unhealthy-replacement.md) while the replacement is stalled or empty and the old voter is caught up, so the cancellation did not end.

Both now remove such a replacement.

Test: `TestVoterIsNotRemovedForALessHealthyReplacement` checks for every pair of conditions that the cancellation's step is permitted.
On real processes, with the replacement's peer links cut, both commands timed out before and succeed now. No cost.
