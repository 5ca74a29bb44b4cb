# A takeover discarded a large snapshot again and again

**Found by** a model tester of elections and outages. With 53 million keys and `fast`, a node that completed the majority received its snapshot every 10 s and never installed it.

**Cause.** The last step outlasted E without a response. The leader released, and the next term ended the follower's task.

**Fix.** The follower installs a completely received snapshot in any later term of the same epoch. While a job runs, for up to 30 s, it answers repeated chunks, which extends the takeover. So does the leader's own work on the snapshot.

**Tests.** `TestTakeoverCompletesSnapshotWhoseLastStepOutlastsElectionTimeout`, and the simulator's fault `slow-snapshot-install`. On real processes, reads resumed after 53 s and one election.

**Cost.** A stalled job holds a takeover for 30 s, unless a follower reaches a better majority.
