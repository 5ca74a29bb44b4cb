# A leader's redirect to itself splits another call of rueidis

**Partly fixed. Found by** a model tester of the [fix for rueidis](stock-client-errors-in-handover.md). When the leadership returned to a node within seconds, the `INCR`s of a `DoMulti` call ran out of order, without an error. a048044 passed that script.

**Cause.** At a redirect to the same node, rueidis replaces its connection. It chooses a connection for each redirected command separately, so a call that another node was redirecting at that moment went to both: 222 commands to the old one and 2,778 to the new one.

**A repair that failed.** Refusals named a known leader with `ASK`, so that the resend ended an earlier refusal there, and a leader delayed its first redirect to itself by 250 ms. That only narrowed the race.

| Load | Before | With that repair |
|---|---|---|
| Seven callers, about four transfers a second | 7 calls reordered in 259 transfers | None in 391 |
| 400 callers, a transfer and its return every 5 s | 1 reordered and 129 `EOF`s in 23 transfers | Neither |
| 400 callers, a transfer every 0.2 to 0.8 s | The calls did not end | 1 reordered in 159 transfers |

**Fix.** Nodes no longer recognize rueidis, send `ASK` or accept `ASKING`, because a wrong order without an error is worse than `EOF`. A refusal lasts until the close, as in 199cdc2.

**Tests.** `TestNoWriteOvertakesARefusedWriteWithAnyLibrary` and `TestRefusalOfRueidisLastsUntilTheClose`.
On real processes, with 7 or 400 callers and transfers 0 to 5 s apart, no call was reordered in 342 transfers, nor in 625 on 199cdc2. Few calls complete at the highest rates, so those runs are weak evidence.

**Cost.** The [failures of rueidis](stock-client-errors-in-handover.md) are back.

## The redirect before a leader's close

rueidis also replaced its connection at the `MOVED` that preceded a leader's close. A second model tester delayed another call's redirects until that moment.
That reordered the call in 6 of 76 trials, in 1 of 21 on 199cdc2, and in none of 28 on a048044 or without the delay.
With 400 callers on a busy host and no proxy, 2 calls were reordered in 761 transfers that were 0.5 to 4 s apart. The one that was traced had another cause: a node changed the target of its redirects to itself inside the call,
as it does after a [stall between two commands](go-redis-splits-interrupted-pipeline.md). Whether the client had stalled is unknown.

**Fix.** A node recognizes rueidis by `CLIENT SETINFO` again, and never names itself to it. A leader answers `TRYAGAIN`, after which rueidis resends no write, and closes at the next gap in the input.
Keeping the earlier target would not suffice: rueidis also replaces its connection when a single command is redirected back to its first node.

**Tests.** `TestNoSelfRedirectReachesALibraryThatSplitsAtIt`, `TestLeaderRefusesAndClosesInsteadOfASelfRedirect` and `TestLeaderDoesNotRedirectRueidisToItself`.
On real processes no call was reordered in 60 trials, of which 40 delayed the redirects until the `TRYAGAIN`. Without the fix, the eighth trial failed.

**Cost.** Writes of rueidis that waited and then succeeded now fail unexecuted. With the leadership alternating between two nodes every 0.5 to 4 s, on a busy host:

| Load | Before | After |
|---|---|---|
| 16 callers of single `INCR`s, 12 transfers | No error in 14,407 calls, slowest 789 ms | 108 `TRYAGAIN`s in 16,126 calls, slowest 134 ms |
| 400 callers, a quarter with 1,000 `INCR`s, two runs of about 20 transfers | 36 `EOF`s in 12,572 calls | 2,912 `TRYAGAIN`s and 173 `EOF`s in 10,640 calls |

The same split had two more triggers: [another library name](unnamed-library-reorders-pipeline.md), and [a redirect back to a command's first node](rueidis-redirected-to-first-node.md), which is partly open.
