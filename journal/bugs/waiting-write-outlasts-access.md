# A write that waited in a node executed after its user had lost access

**Found by** a model tester of the [fix for gateways](gateway-keeps-removed-user.md). A script that waited for the worker wrote after `user set-role` had returned.

**Cause.** A node checked access only when it parsed a request, and a gateway confirmed new users while its attempts still waited in a node.

**Fix.** A node's session cancels its unproposed writes by the rule of a gateway, and answers them with `TRYAGAIN`. A node cannot judge the writes of a gateway's clients,
so the gateway confirms new users only once the attempts of cancelled writes and of closed connections have ended. A write that is already in the log can still commit.

**Two regressions of this fix** were found by a model tester of the clients.
The parts of a closed connection's `SCRIPT LOAD` stayed counted as forbidden, so that gateway never confirmed new users again; all requests of a closed session are now cleared by one function (`TestRequestToAllShardsIsNotForbiddenAfterItsAttemptEnds`).
And any change of users cancelled the `EVAL_RO` of read-only users; an unchanged role now keeps its requests (`TestWaitingReadOnlyScriptSurvivesTheChangeOfAnotherUser`).

**Tests.** `TestWriteThatWaitsInANodeExecutesOnlyIfItsUserKeepsItsAccess`, `TestWriteInFlightIsForbiddenUntilItsAttemptEnds`. `TestRequestsToOneSlotExecuteOnceAndInOrder` checks that the gateway's count returns to 0.

**Cost.** One comparison for each write. `leasekv user` exits with 1 if such an attempt takes over 10 s.
