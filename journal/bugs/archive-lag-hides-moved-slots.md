# The archive's lag hid a gap of moved slots

**Found by** a model tester of the operator's tools, by reading. On real processes, slots moved while the archiver was stopped, and the source trimmed its feed. The source then got a new base, but that of the target exceeded a limit of the file size. The lag was 1.5 s while no time after the move could be restored.

**Cause.** The writer judged each shard by its own base and chain. Moved slots depend on the source's base and `slots-out` until the target has a new base, and the source's new base no longer has them.

**Fix.** The writer records the last segment in which a base may have ended a gap. A target whose last base is not later than that segment, and which lacks an arrival, stops counting as current until its due base is stored.

**Cost.** A start of the archiver and the first base of a chain count as possible gaps. The next move to a shard therefore raises the lag until its base is stored, even if the archive is complete.

**Test.** `TestLagWaitsForTheBaseOfATargetOnlyAfterAGap`.
