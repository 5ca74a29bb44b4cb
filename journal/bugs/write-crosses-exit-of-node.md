# A write that crossed the clean exit of a node ended `UNCERTAIN`

**Found by** a model that examined a [failure in CI](tests-overload-their-host.md). A gateway sent an `INCR` on its connection to a former leader just as that exited.

**Cause.** A stopping node waits only until its clients have been idle for 100 ms, and one that has not led recently exits at once. To a router, that close looks like a crash after the write.

**Fix.** In its last iteration, a node sends a marker on each connection of a gateway or Go client whose requests it has all answered, and then executes no more of its input. The router therefore resends the requests in flight.
A gateway also reads the rest of its input after a write that the close has failed. The marker is a `TRYAGAIN`, which is true for the next request of a router of 0.4.0, and which no script can return.

**Limits.** A write still ends `UNCERTAIN` if the node exits at its stop timeout with a request of that connection unanswered, if the network loses the marker, or if the node runs 0.4.0.

**Tests.** `TestGatewayResendsAWriteThatCrossesTheExitOfANode`, `TestExitMarkerFollowsOnlyTheLastReplyToARouter`, `TestPlainWritesAreResentOnlyAfterTheExitMarker`, `TestInputBeforeTheRemoteCloseOutlastsAFailedWrite`.

**Cost.** One comparison for each reply in a router.
