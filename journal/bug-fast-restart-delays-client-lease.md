# With `fast`, client-timed lease reads resume late after a restart

**Found by** the chaos scenario `f1-restart`, once P5 required lease reads. It exceeded 2 s by up to 0.14 s in 5 of 6 runs.

**Cause.** Not traced. The read modes `lease` and `quorum` passed 3 of 3 runs each, which points to the round trips that a client needs to time its lease after the election.

**Fix.** Open, and not attempted.

**Tests.** An expected failure in `test/knownissues`.

**Cost.** None.
