# A stalled majority was reported as healthy

- **Found by** a model tester of outages.
- **Symptom.** With the disks of three followers of five stalled, every debit failed, but `status`, the page, `/readyz` and `leasekv_tolerated_failures` showed no problem.
- **Cause.** Lag was measured against the commit index, which stops with the majority. A follower that had never answered its leader was also never told that it lags.
- **Fix.** A follower also lags if an entry or a heartbeat that it was sent is unacknowledged for 1.5 s. The send window and the choice of a successor ignore this, because a slow leader sees it in every follower and must still hand over. An idle shard [tests its disks](idle-shard-hides-stalled-disks.md).
- **Test:** `TestLeaderAndFollowersReportLag`.
- **Cost.** A change of voters waits while the majority needs more than 1.5 s for a sync or a round trip.
- **Rerun on real processes.** All three reports show the problem, and the metric is -1.
