# go-redis and rueidis reordered pipelines without their library name

**Found by** model testers of the rules for [go-redis](go-redis-splits-interrupted-pipeline.md) and [rueidis](self-redirect-splits-rueidis-call.md).
With `DisableIdentity`, 452 of 50,000 reads of go-redis ran after the deletion of their key. With `DisableClientSetInfo`, rueidis reordered 3 calls in 71 transfers. Neither reported an error.

**Cause.** The rules needed `CLIENT SETINFO LIB-NAME`, which a program can omit, or change with rueidis.

**Fix.** Both libraries always send `HELLO`, go-redis in lower case. That selects the rules unless the connection names a known library (`server/library.go`).
One rule for all clients would fail calls of those that do not retry `TRYAGAIN`: an unnamed node-redis had 801 errors instead of 22 in 25 transfers. Its `CLIENT MAINT_NOTIFICATIONS` therefore selects [its own rule](node-client-reorders-pipeline.md), without which it reordered a batch within 6 transfers.
redis-py sends that command too, and that rule failed 28 of its pipelines in 25 transfers. Its later `CLIENT SETINFO` therefore cancels the rule.

**Tests.** `TestRueidisIsRecognizedWithoutItsLibraryName`, `TestGoRedisIsRecognizedWithoutItsLibraryName`, `TestNodeRedisIsRecognizedWithoutItsLibraryName` and `TestOtherLibrariesAreNotTreatedAsRueidis`.
On real processes, all reads of go-redis were right in six trials. node-redis reordered no batch in over 200 transfers. rueidis reordered no call in 71 transfers, together with [another fix](rueidis-redirected-to-first-node.md).

**Cost.** An unknown library that sends `HELLO` gets the errors of go-redis or rueidis.

**What remains.** With `disableClientInfo` and RESP2, node-redis sends no handshake, so no node can recognize it. The variant `unrecognized` of `node_client_reorders_pipeline` shows that. Without `maintNotifications`, it counts as rueidis.
