# The examples learned no outcome from a slow shard

Found by a model tester of the clients. With 300 ms of lag on all nodes, each debit was charged but ended as unknown.

**Cause.** Every attempt was abandoned after 2 s, and a repeated ID takes as long as the first.

**Fix.** After 2 s a call opens another connection, but keeps waiting on the first. Doubling the timeout was rejected, because a caller with a 5 s deadline would still never see a 4 s reply.

**Test.** `TestDebitSettlesOnASlowShard`. On real processes: all 50 debits were decided.

**Cost.** None of its own.
