# The examples lost the cluster after their seeds were replaced

Found by a model tester of the clients. After all three seed machines were moved, the next failover stopped the debits of redis-py and node-redis.

**Cause.** They fetched slot maps only from the original addresses, and go-redis did not refresh an unused client.

**Fix.** Each example refreshes every second, from the last map and then the seeds. It rejects the map of another cluster or origin at a reused address, which rueidis had adopted. See [example-routing.md](../example-routing.md).

**Test.** `TestIdleStoreFollowsReplacedMembers` and `TestRestoredCopyAtASeedAddressIsNotUsed`. On real processes: no failed call after a pause or a kill.

**Cost.** Two commands a second from each idle store.
