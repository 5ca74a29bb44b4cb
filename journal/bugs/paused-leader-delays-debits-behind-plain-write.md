# With `fast`, a debit waited 0.9 s longer for a paused leader behind a plain write

**Found by** a model tester of failovers.

**Cause.** A connection with a plain write is kept while its node runs. The end of a dial counted as evidence of that, but the kernel accepts connections for a paused process.

**Fix.** Only replies count. The debits then took 0.96 to 0.99 s in five pauses, instead of 1.8 to 1.9 s.

**Test.** `TestAcceptedDialIsNoEvidenceThatAPausedLeaderRuns`.
