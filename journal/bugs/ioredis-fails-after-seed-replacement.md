# The ioredis example did not survive a full restart on new machines

Found by a model tester of the clients. After the seeds were replaced and all nodes restarted, every read failed.

**Cause.** `Cluster` returns to its original addresses once all its connections have ended.

**Fix.** The example keeps its last slot map through an outage. See [example-routing.md](../example-routing.md).

**Test.** `TestIdleStoreFollowsReplacedMembers`. On real processes: no failure in 100 reads and 100 debits.

**Cost.** None of its own.
