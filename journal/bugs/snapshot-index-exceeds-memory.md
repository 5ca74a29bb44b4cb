# The indexes of a received snapshot could exceed the available memory

**Found by** a model tester, by reading the code.

**Cause.** One job builds the indexes, with up to 19 bytes for each key and request ID. The memory guard can abandon a transfer only between jobs.

**Fix.** The job first compares that size with the last reading of the available memory. If it does not fit, the follower abandons the snapshot and tries again later.

**Test.** `TestSnapshotIsAbandonedIfItsIndexWouldNotFit`. A real follower with a simulated `/proc/meminfo` of 10 MiB available abandoned a snapshot of 1.2 million keys ten times in 20 s, and caught up once it had memory. a048044 built the index.

**Cost.** None. Memory that another process takes during the job is still not noticed until its end.
