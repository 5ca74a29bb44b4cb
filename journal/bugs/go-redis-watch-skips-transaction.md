# `Watch` of go-redis reported success without a transaction

**Partly open. Found by** a model tester of the clients. While three nodes could not reach each other for 20 s, 256 of 795 successes of `ClusterClient.Watch` had not called their function.

**Cause.** go-redis 9.24.0 clears the error when it follows a `MOVED`, and returns nil if that was the last of its 4 attempts. Cut-off nodes redirected to guesses, and so to each other, for the whole outage.
`CLUSTERDOWN`, `TRYAGAIN` and refused connections use up attempts too, so one `MOVED` at the end of an outage had the same effect. Valkey has only that race.

**Fix.** For a `WATCH` of go-redis (`Library.IgnoresLastWatchRedirect`):

- Only the last leader guesses, once it is cut off, and never its predecessor. No follower redirects to its silent leader.
- A refusal has a code that the library does not retry.
- A node refuses instead of redirecting for 2 s after its start. Without that, the return of a killed leader gave 2 or 3 false successes.

Two simpler rules were rejected. Without any guess, a client stays on an isolated leader for up to 60 s, because `Watch` reloads no slot map. One rule for all clients would take the guesses of followers from those that depend on them
([survivor-redirects-to-dead-node.md](survivor-redirects-to-dead-node.md)), although they have no such bug.

**Result.** No false success in the partition, in one of two successive leaders (260 before), or in three runs in which a killed majority returned. With an isolated leader, transactions resume after 10.1 s, as before.

**Cost.** `Watch` returns an error after one `request_timeout` instead of four. A client that sends only `Watch`, and whose slot map names a former leader, gets errors for 2 s after that node's start,
and until its next reload, at most 60 s by default, if that node is cut off. An isolated leader no longer sends its `WATCH` to a follower.
In one run each, such a client paused for 2.1 s in a rolling restart, where 0.4.0 had no pause, and for 58 s instead of 1 s when a node was isolated just after its transfer. A client that also reads had no pause in either.

**Tests.** `TestWatchOfGoRedisGetsNoRedirectCycleAndNoRetriedError`, `TestStartedNodeRedirectsNoWatchThatMayBeALastAttempt`.

## What remains open

A node cannot tell which attempt it answers. Timeouts and lost connections still use up attempts, as when a paused former leader continues during the last one. So does the refusal for unconfirmed users.
A client that sends neither its name nor `client maint_notifications` gets none of the rules. `TestKnownIssueWatchOfGoRedisSucceedsAfterRedirectOfLastAttempt` shows the first case.
