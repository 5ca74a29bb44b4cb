# A cluster client sends a transaction's commands past its `MULTI`

**Open. Found by** a model tester of the [fix for `MULTI`](refused-multi-shifts-replies.md). With `multi({pipeline: false})` of ioredis and no `await`, 17 to 19 of 30 increments were executed. A generic `multi` in a pipeline of go-redis does the same. a048044 fails too.

**Cause.** `MULTI` has no key, so the client sends it to a random node. The command goes to the leader of its key.

**No node can prevent it.** That leader receives the same bytes as for a command outside a transaction, and can receive them before any node has the `MULTI`.

**Test.** `cluster_client_bypasses_transaction` in test/knownissues.
