# rueidis reorders a call whose writes are retryable

**Partly fixed. Found by** a model tester of the [fix for redirects to a command's first node](rueidis-redirected-to-first-node.md). Its calls mixed `GET`s with `INCR`s that were marked with `ToRetryable`.
43 calls were out of order in 37 transfers, without an error: a `GET` missed the write before it, or saw later ones. Before that fix, none was in the same run.

**Cause.** The fix assumed that rueidis resends no write after `TRYAGAIN`, and gave the reads of the same pipeline `MOVED`. The library then sent both parts concurrently, to two nodes.

**Fix.** Where the reads of a pipeline are redirected and its writes are not, those writes get `UNCERTAIN` (`session/refusal.go`). The examples retry that code, and rueidis does not.

**Tests.** `TestLeaderRedirectsOnlyTheReadsOfARefusedPipeline` and `TestWriteBehindARedirectedReadGetsNoErrorThatALibraryRetries`. The first run then reordered no call in 37 transfers.

**Cost.** 363 of 75,167 calls got `UNCERTAIN` in that run, although their writes were not executed.

## What remains

Before it retries a call, rueidis routes each command anew (`rebucketRetries`). If its slot map changes during that loop, it sends the two parts concurrently.
With transfers 0 to 3 s apart, that left 2 calls out of order in 444 transfers. A trace in the library showed this cause for one of them. Before the earlier fix there were 5 in 109 transfers, and on a048044 none in 69.

No node can end this, because a lost connection starts the same retry. In `rueidis_splits_retried_call`, the library splits a call before any node has received it, also with a048044.
`UNCERTAIN` for every refused write would remove only the other trigger. It was not built, because programs with default options could then never resend a write without a request ID.
