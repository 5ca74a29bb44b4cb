# A shard stays full after a peak of captures

**Found by** a model tester of limits. After all IDs had expired, the shard stayed at 107% of its limit, and refused debits.

**Cause.** Settlements may reach three times the limit, indexes never shrink, and their whole size counted.

**Fix.** An index counts with at most 20 bytes for each entry, which growth alone hardly exceeds. The process keeps the spare memory, and reuses it.

**Test.** `TestDataSizeReturnsAfterAPeakOfEveryTable`.
