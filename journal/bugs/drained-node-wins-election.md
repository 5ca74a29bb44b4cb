# A drained node won an election

**Found by** a model tester of the operator's tools, in one of six elections.

**Cause.** Ranks are E/400 apart, but promises end up to a heartbeat interval apart, and a longer log comes first whatever its rank.

**Fix.** A drained node starts its campaign E/10 later.

**Tests.** `TestDrainedNodeLosesElectionAlthoughItsPromiseEndsFirst`.

**Cost.** An election that only a drained node can win takes E/10 longer.
