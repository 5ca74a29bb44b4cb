# A bulk load left a leader without successors

**Found by** a model tester of elections and outages. Under pipelined large writes, SIGTERM cost one election timeout, and slow or drained leaders stayed.

**Cause.** A successor could lack at most 512 KiB of the whole log, but up to 2 MiB is in flight. A stopping leader without a successor exited without a release.

**Fix.** A backlog is measured against the commit index, and only lowers a follower's rank as a target. 250 ms before its exit, a node that still leads releases and stops campaigning.

**Tests.** `TestUncommittedBacklogExcludesNoSuccessor` and `TestResignedOrRemovedLeaderReleasesItsPromises`. On real processes the leader exited after 0.4 s and a debit succeeded 0.1 s later; the slow and the drained leader handed over.

**Cost.** A handover on SIGTERM has 250 ms less.
