# go-redis reorders a redirected pipeline that is interrupted

**Partly fixed. Found by** the author of the [fix for refused reads](bug-write-overtakes-refused-reads.md), with that script over a link of 700 kB/s. 26,435 of 50,000 reads ran after the deletion of their key, without an error.

**Cause.** A node closes a connection whose obsolete refusal has lasted 3 s, even inside a pipeline. After `EOF`, a reset or a timeout, go-redis sends the redirected requests to their target and the unanswered ones to the node in its map, concurrently.

**Fix.** Before it closes a connection of go-redis with a redirected pipeline, a node sends a line that is not RESP. go-redis does not retry a parse error, so it resends only the redirected prefix, and fails the rest. An error reply would fail only one request.

**Tests.** `TestCloseAfterARedirectedPipelineOfGoRedisIsNotRetryable`. On real processes, all reads were right in six trials, and about half of the deletes returned an error.

**Cost.** A request in transit at such a close fails instead of being resent: 2 of 13,195 read-only pipelines did in 298 transfers.

## What remains

go-redis does the same after its own read timeout of 5 s, also against a048044 (`stalled_pipeline_reordered`). If the network stalls the second half of the redirects, the node has sent the same bytes as in a run without a stall, and can send nothing that arrives in time.
The leader then receives two pipelines on two connections, as it would from two independent callers.
That is no proof that a fix is impossible, because a node need not redirect the whole pipeline. Sending the malformed line directly after the first `MOVED` was tried:

| Line after the first `MOVED` | `stalled_pipeline_reordered` | Failed calls in 19 planned transfers (`stock_calls_after_leadership_return`, variant `pool`) |
|---|---|---|
| Never, as today | 47,432 of 50,000 reads wrong | 2 of 10,385 |
| In pipelines of at least 16 KiB, or that are still arriving | No wrong read in three trials | 43 of 12,391 |
| In every pipeline | No wrong read in three trials | 224 of 12,679 |

Neither was kept. Each such pipeline that meets a redirect, without any fault, executes its first request and fails the rest, although a handover must show only a short delay.
That includes long pipelines of reads, because a write may follow. The first rule leaves shorter pipelines exposed.

With go-redis or rueidis, requests that stall for over 250 ms exactly between two commands can also get a second target, if the leader changes again meanwhile. The rest looks like a new pipeline, which must get the present leader.
