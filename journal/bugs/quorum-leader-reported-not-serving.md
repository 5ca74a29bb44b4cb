# A leader that answered quorum reads was reported as not serving

**Found by** a model tester of monitoring. With a round trip longer than the lease, `status` failed although every read was answered.

**Cause.** Serving meant holding a lease.

**Fix.** A leader also serves for three heartbeat intervals after a majority has confirmed a round in time for a read.

**Tests.** `TestLeaderServesWithoutLease`. The case passes on real processes.

**Cost.** None.
