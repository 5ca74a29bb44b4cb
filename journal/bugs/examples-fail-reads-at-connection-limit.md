# The ioredis example read nothing while the leader was at its connection limit

Found by a model tester of the clients. A new store failed its reads although both followers were idle.

**Cause.** `Cluster` holds all commands until its ready check succeeds.

**Fix.** There is no ready check, and the connection limit is a retryable error of that node alone. See [example-routing.md](../example-routing.md).

**Test.** `TestCallsLeaveAFailedLeaderThatTheSlotMapStillNames`. On real processes: all libraries read from a follower.

**Cost.** None of its own.
