# go-redis and rueidis reorder a pipeline whose redirects stall

**Partly fixed. Found** while fixing the [same split at a close](go-redis-splits-interrupted-pipeline.md), and present in a048044. A cut-off node redirected a pipeline of go-redis, and a proxy stalled the later replies. 48,046 of 50,000 reads ran after the deletion of their key, without an error. A pipeline of 20 commands was reordered too.

**Cause.** After its read timeout of 5 s, go-redis sends the redirected requests to their target and the unanswered ones to the leader in its slot map, concurrently. The node has sent the same bytes as without a stall, and can send nothing that arrives in time.
If the target leads, the order holds. Otherwise the first part needs another redirect, and the second executes before it. A cut-off node guesses its target, so one partition is enough.

**Fix.** A node redirects only the first request of a go-redis pipeline to a guess, which makes the library reload its map. The line that is not RESP follows, and fails the rest. This applies if the pipeline has a write, or is still arriving and so may have one. Redirects to a known leader are unchanged.

**Tests.** `TestPipelineThatMayWriteIsTruncatedAtAGuess`, `TestIncompletePipelineIsTruncatedAtAGuess` and `TestCutOffNodeTruncatesAPipelineOfGoRedis`. On real processes, no read was wrong in six trials with 100,000 commands, three with 2,000 and three with 20.

**Cost.** Such a pipeline fails at a cut-off node, after its first request has executed. The table counts the failed pipelines of a default `ClusterClient` in three events each, on three local nodes. A busy client sends pipelines throughout, and an idle one sends one afterwards with its stale map.

| Event and client | Before: 10, 100, 10,000 writes | After | With the rejected rule below |
|---|---|---|---|
| Handover, busy | 0, 0, 0 | 0, 0, 0 | 0, 3, 3 |
| Handover, idle | 0, 0, 0 | 0, 0, 0 | 0, 3, 3 |
| Leader killed, busy | 6, 6, 72 | 6, 6, 66 | 6, 9, 74 |
| Leader killed, idle | 3, 3, 3 | 3, 3, 3 | 3, 3, 3 |
| Leader cut off, busy | 12, 11, 49 | 12, 11, 49 | 11, 15, 27 |
| Leader cut off, idle | 0, 0, 0 | **3, 3, 3** | 0, 3, 3 |

A pipeline of 10,000 reads also fails once at a cut-off node, and one of 100 reads does not. No `Get` of the go-redis example failed, and no debit in a handover.
Its debits that missed a deadline of 5 s numbered 219 before and 239 after in three kills, and 873 and 958 of about 17,400 in nine partitions.

**A regression.** A model tester of the fix found that an ioredis `Cluster` with `disableClientInfo` sends the same `hello` as go-redis, so 19 of its 20 concurrent commands failed at a cut-off node.
The rule now requires the name of go-redis or its `client maint_notifications` (`TestTruncationRequiresMoreThanTheHelloOfGoRedis`). By its source, go-redis stops sending the latter once a node has refused it, so with `DisableIdentity` its later connections stay exposed.

## What remains

A known leader can fail or hand over during the stall, which has the same effect (`stalled_pipeline_reordered`). That also affects rueidis while it pipelines calls, because it resends the unanswered reads.
A model tester of the fix found three more triggers, each of which a048044 has too: with rueidis, a partition that heals during the stall (3 of 3 runs) or a guess that is cut off as well (3 of 4),
and with go-redis, a cut-off follower that names a former leader until its promise ends (2 of 2). Two rules were tried and rejected:

- **Truncating at every target**, if the pipeline has a write and its redirects exceed one TCP segment. The pipeline of go-redis then gets only one `MOVED` in that script. But every pipeline of about 40 writes or more fails at each handover and with a stale map, without any fault, although a048044 promises only a short delay.
  Shorter pipelines behind a proxy, and rueidis, stay exposed. With thresholds of 16 KiB and of zero, 43 of 12,391 and 224 of 12,679 calls failed in 19 transfers, instead of 2 of 10,385.
- **Refusing a pipeline of rueidis instead of guessing.** All of 40 calls with retryable debits failed at a cut-off node, instead of none. Without the rule, rueidis reordered nothing at a guess in 12 trials with only the leader cut off. It was not measured against the two triggers above.

That is no proof that a fix is impossible. Forwarding a pipeline to the leader was not tried, nor was making go-redis reload its map without a `MOVED`.
