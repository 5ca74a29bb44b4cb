# Closed clients used up the connections of a gateway

**Found by** a model tester. While one shard was down, 20 callers that closed after 500 ms held all 200 connections, and reads of the other shard were refused.

**Cause.** A read kept its connection for the whole retry timeout.

**Fix.** While half of the limit is in use, the gateway closes a connection whose client has closed and whose request has waited 250 ms. Cancelling all such reads would fail clients that close only their sending half.

**Tests.** `TestOrphanWaitsForALeaderUnlessConnectionsAreScarce`.
