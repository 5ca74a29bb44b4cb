# A transaction on a tiny hash is refused for copying 16 MiB

**Found by** a model tester of transactions. 2,000 `HINCRBY` of one field always failed, and 20 failed at random beside large writes of other keys.

**Cause.** The estimate took every hash command for an extension, and attributed unapplied writes to 256 buckets of keys.

**Fix.** A field counts once in a transaction, and each key has its own bucket. If only unapplied writes exceed the limit, the transaction reserves its slot and waits for them.

**Test.** `TestTransactionBeyondALimitExecutesNothing` and `TestCopyEstimateIgnoresUnappliedWritesOfOtherKeys`.
