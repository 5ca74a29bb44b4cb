# The scenario `unbounded-freeze` sometimes saw no stale read

**Found by** its own test, which failed in 3 of 24 runs on a busy host.

**Cause.** Each of those cuts fell between a commit and its confirmation, so the leader held the reads of the probed key. None of the 20 other cuts failed.

**Fix.** The scenarios that stop a clock repeat such a cut. The checks are unchanged.

**Tests.** `TestUnboundedFreezeBreaksLeaseReadsButNotQuorumReads`.

**Cost.** None.
