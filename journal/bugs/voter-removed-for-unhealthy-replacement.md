# A healthy voter was removed for an empty or stalled replacement

A model tester of plans found this by reading. A unit test confirmed it; it was not run on processes.

The promotion waits until the replacement is caught up, but the next step, which removes the old voter, asked only that the replacement respond. If that had lost its disk or stalled in between, the shard lost a healthy copy.

The step now waits while the old voter is caught up and its replacement is not.

Test: `TestVoterIsNotRemovedForALessHealthyReplacement`.
