# A read of the redis-py example asked only the silent leader

Found by a model tester of the clients. In a second pause of one leader, reads took over 2 s.

**Cause.** A redirect to a node outside its map made `RedisCluster` list only that node for the slot.

**Fix.** A redirect affects only its own call, and the map is replaced whole every second. See [example-routing.md](../example-routing.md).

**Test.** `TestCallsLeaveAFailedLeaderThatTheSlotMapStillNames` and `TestIdleStoreFollowsReplacedMembers`. On real processes: the longest read took 0.21 s.

**Cost.** None of its own.
