# A failed request aborted an unrelated transaction

**Found by** a model tester of the clients, by reading and in one run.

A `WATCH` that fails aborts the next transaction, because its client may not have awaited the error. That reached too far in two cases.

| Case | Fix | Test |
|---|---|---|
| A pooled connection kept a `WATCH` that had got `MOVED`, `TRYAGAIN` or `CLUSTERDOWN`, and its next user had other keys | Such a watch ends if the transaction uses only other slots. That transaction would get `CROSSSLOT` whenever the `WATCH` succeeds, so no working program relies on it | `TestRedirectedWatchAbortsOnlyATransactionThatItCouldHaveGuarded`, and the variant `other_slot` of `go_redis_watch_aborts_next_transaction` on processes |
| The header of a request with too many arguments arrived before its name, so the request counted as a `WATCH` | The decision waits for the end of the request | `TestOversizedRequestAbortsTheNextTransactionOnlyAsAWatchAtAnySplit` |

**Open** for a transaction in the same slot, which the server cannot tell from the delayed end of a pipeline: the variant `default` of that script.
The abort also stays if a node redirects the `WATCH` to another shard, which it does without an outage too, and after a replacement of the gateway.
