# A leader that delivered no entry kept its shard

**Found by** a model tester of network faults. Packets over 1,400 bytes from two of five nodes were dropped. One handed over to the other, which then failed every write.

**Cause.** Small messages renewed the lease. The successor was as slow as its predecessor, so it attributed that to the load.

**Fix.** A leader releases if a majority answers and has synced all that it has, but has received no waiting entry for about 0.6 E. Load cannot explain that. It names another successor than its predecessor.

**Tests.** `TestLeadersThatDeliverNoLargeEntryRelease`. On real processes, the write succeeded after 9, 18 and 18 s.

**Cost.** The undelivered entries are discarded. None was acknowledged.
