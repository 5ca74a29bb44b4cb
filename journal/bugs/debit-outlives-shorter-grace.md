# A repeated debit outlasted a shorter grace period

**Found by** a model tester of the [grace period of request IDs](repeated-debit-outlives-retention.md).

**Symptom.** A Go client with a `RetryTimeout` of 90 s started while `election_timeout` was 23 s. The nodes restarted with 10 s.
The client repeated a debit just within the retention, was cut off for 74 s, and charged twice (P7).

**Cause.** The client read the grace period once, from one node. A request ID gets that of the leader that records it.

**Fix.** The client assumes the least grace period, 1 minute, and `INFO` no longer reports one. Reading it on each connection was rejected, because an earlier leader may have recorded the ID.

**Test.** `TestDebitRetryTimeoutIgnoresALongerGraceOfOneNode`. On real processes the card is charged once.

**Cost.** A debit or credit is resent for at most 50 s with every timing. If a failover takes longer, the application must repeat it.
