# One slow disk kept a shard without a leader

**Found by** a model tester of elections. The leader died while the best-ranked follower needed about E/5 for each disk operation. The term rose every 2 s and nobody won, even beside three healthy nodes.

**Cause.** The waits after a vote ran from when it was cast. The slow candidate began its next pre-vote before its own vote was synced, and the new term discarded the votes that it had won.
Its second disk test also began just as the promise ended, so the vote waited for two syncs.

**Fix.** A node starts and grants no pre-vote until E/10 after the sync of its vote, and the second disk test is due E/10 later.
A backoff that doubles with each failed term was rejected, because it would use up the margin of P5 under lag.

**Tests.** `TestSlowDiskOfFirstCandidateDoesNotPreventElection` and `TestSlowVoteSyncsCauseNoSecondCampaign` in the simulator.
On real processes, reads resumed after 13.7 s and 14.8 s by default, and after 1.4 s with `fast`.

**Cost.** After a failed election on slow disks, the next starts up to one sync later.
