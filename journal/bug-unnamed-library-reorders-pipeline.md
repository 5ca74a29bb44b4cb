# go-redis and rueidis reordered pipelines without their library name

**Found by** model testers of the rules for [go-redis](bug-go-redis-splits-interrupted-pipeline.md) and [rueidis](bug-self-redirect-splits-rueidis-call.md).
With `DisableIdentity`, 452 of 50,000 reads of go-redis ran after the deletion of their key. With `DisableClientSetInfo`, rueidis reordered 3 calls in 71 transfers. Neither reported an error.

**Cause.** The rules needed `CLIENT SETINFO LIB-NAME`, which a program can omit, or change with rueidis.

**Fix.** Both libraries always send `HELLO`, go-redis in lower case. That selects the rules unless the connection names a known library (`server/library.go`).
One rule for all clients would fail calls of those that do not retry `TRYAGAIN`: an unnamed node-redis had 801 errors instead of 22 in 25 transfers. Its `CLIENT MAINT_NOTIFICATIONS` therefore cancels the inference, as does that of ioredis.

**Tests.** `TestRueidisIsRecognizedWithoutItsLibraryName`, `TestGoRedisIsRecognizedWithoutItsLibraryName` and `TestOtherLibrariesAreNotTreatedAsRueidis`.
On real processes, all reads of go-redis were right in six trials. rueidis reordered no call in 71 transfers, together with [another fix](bug-rueidis-redirected-to-first-node.md).

**Cost.** An unknown library that sends `HELLO` gets the errors of one of the two. With `disableClientInfo`, node-redis still lacks [its rule](bug-node-client-reorders-pipeline.md).
