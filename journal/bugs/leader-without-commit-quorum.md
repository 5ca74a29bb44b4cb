# A leader that could not commit kept its shard

**Found by** a model tester of elections and outages. With two of its links cut and one disk stalled, a leader renewed its lease and failed every write without end, beside three healthy nodes.

**Cause.** Heartbeats need no disk, and every handover rule needed a syncing majority that the leader itself reached.

**Fix.** After E/8 without a commit, the leader checks through pings which followers reach a majority with working disks. It releases to one that also reaches a voter which it does not.
A plain timeout was rejected, because a stall of all disks would then end lease reads.

**Tests.** `TestLeaderWhoseMajorityCannotCommitReleases`; `TestLeaderKeepsLeaseIfNoMajorityHasWorkingDisks` guards the opposite case. On real processes, debits resumed after 3.3 to 3.5 s.

**Cost.** Pings and disk tests while a commit is slow. The check travels in the nonce of a ping, so it needs no protocol version.
