# go-redis reorders a redirected pipeline that is interrupted

**Partly fixed. Found by** the author of the [fix for refused reads](write-overtakes-refused-reads.md), with that script over a link of 700 kB/s. 26,435 of 50,000 reads ran after the deletion of their key, without an error.

**Cause.** A node closes a connection whose obsolete refusal has lasted 3 s, even inside a pipeline. After `EOF`, a reset or a timeout, go-redis sends the redirected requests to their target and the unanswered ones to the node in its map, concurrently.

**Fix.** Before it closes a connection of go-redis with a redirected pipeline, a node sends a line that is not RESP. go-redis does not retry a parse error, so it resends only the redirected prefix, and fails the rest. An error reply would fail only one request.

**Tests.** `TestCloseAfterARedirectedPipelineOfGoRedisIsNotRetryable`. On real processes, all reads were right in six trials, and about half of the deletes returned an error.

**Cost.** A request in transit at such a close fails instead of being resent: 2 of 13,195 read-only pipelines did in 298 transfers.

## What remains

go-redis does the same after its own read timeout of 5 s. That is [partly fixed](stalled-pipeline-reordered.md).

With go-redis or rueidis, requests that stall for over 250 ms exactly between two commands can also get a second target, if the leader changes again meanwhile. The rest looks like a new pipeline, which must get the present leader.
