# With `fast`, client-timed lease reads resumed late after a restart

**Found by** the chaos scenario `f1-restart`, once P5 required lease reads. It exceeded 2 s by up to 0.14 s in 5 of 6 runs.

**Cause.** The leader served after about 1.55 s, and the client needed up to 0.5 s more for its lease. The reply to `CLIENT LEASE` was computed on arrival and then waited behind quorum reads.
With a backlog, the client also sent only one probe for each window of such reads.

**Fix.** A queued reply includes the rounds that were confirmed meanwhile, and the client sends a second probe behind its first quorum read. Any round confirms a probe that arrived before the node led.
The first change alone did not help.

**Tests.** `TestQueuedLeaseReportIncludesRoundsOfItsOwnTerm`, `TestLeaseProbeFollowsTheFirstQuorumReadOfABacklog` and `TestTimer`. The scenario passed 12 of 12 runs, with the first lease read after 1.54 to 1.85 s.

**Cost.** One more command for a search probe or a burst of reads without a lease.
