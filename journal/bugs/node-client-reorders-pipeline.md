# The Node cluster clients reorder writes when the leader changes

**Partly fixed. Found by** a model tester of the fix of the write order. A node-redis client sent 5,000 `INCR`s of one key without awaiting them. Under repeated transfers their results were out of order, without an error.

**Cause.** ioredis and node-redis route each command anew after `MOVED`. A later command reaches the leader first if the map changes between two resends, or if the application issues it while earlier redirects are in transit.

**Fix for node-redis.** On a connection that names this library, only the first of two requests for a key gets `MOVED` if one of them is a write (`session/redirected_keys.go`). The second gets `TRYAGAIN`, which node-redis returns to its caller. No time limit applies.

**Tests.** `TestOnlyOneOfTwoDependentRequestsIsRedirected`. The tester's script failed after 9 transfers. With the fix, none of 853 batches was reordered in 272 transfers, and 324 ended with an error.

**Cost.** Independent callers that use one key at the same moment get `TRYAGAIN` until node-redis has its new map. That library [fails calls in each handover anyway](stock-client-errors-in-handover.md).

## What no node can fix

Node A has handed over to B.

- Run 1: a client sends `SET k 1` to A, and the network delays it. The client learns of B, for example from a refresh that another shard caused, and sends `SET k 2` there.
- Run 2: one client with the old map sends `SET k 1` to A. Just before, another client on that host, with the new map, has completed `SET k 2` on B.

Both nodes receive the same bytes at the same times, because no request names its client or its predecessor. In run 2, B must execute its write, and A must redirect the other, which B then executes. Run 1 therefore ends with 1 too.

ioredis reorders a stream of `INCR`s within a few transfers, as it does against a048044. The rule for node-redis does not carry over: ioredis resends after `TRYAGAIN`, to a random node.
Only a final error such as `ERR` stops it. Independent callers of a busy key send the same bytes as a pipeline, so they would get that error in every handover, where they now get none, and the runs above would remain.

The Node examples use neither cluster client, and offer no pipeline: each call is complete when it returns.

The expected failure `node_client_reorders_pipeline` in test/knownissues shows what remains.
