# Smaller faults of the gateway

**Found by** model testers, by reading. Only the first and that of `FEEDS` were seen on real processes.

| Effect | Fix | Test |
|---|---|---|
| Without a slot map, `SCAN` and `DBSIZE` were refused at once | They wait, like other requests | `TestGatewayWithoutASlotMapHoldsAScan` |
| `SCRIPT FLUSH` and `LOAD` got `TRYAGAIN` after some shards had executed them, and a late copy of a resent flush could remove later scripts | They end `UNCERTAIN`, and a flush is not resent | `TestScriptChangeThatReachesOnlySomeShardsIsUncertain` |
| A stopping gateway exited while the kernel held under 16 KiB of replies, which further input discarded | `IsDrained` asks for the exact size | `TestServerIsNotDrainedWhileTheKernelHoldsASmallReply` |
| The tracker accepted a restored cluster just before the workers closed the pinned connections | A worker uses no node of an incarnation that it has not adopted | `TestWorkerUsesNoNodeBeforeItHasAdoptedItsIncarnation` |
| A successor executed the writes of a client that had closed | The session's state passes with the connection | `TestOrphanStaysOneInASuccessor` |
| A connection that ended was closed before the reply to `FEEDS`, which runs outside the session | Such a command counts as a request in progress | `TestFeedListReachesAClientThatHasClosedItsSendingHalf` |
| A connection that moved to another event loop left `CLIENT LIST` | It registers again | None |
