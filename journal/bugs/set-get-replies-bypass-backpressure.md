# Replies of `SET ... GET` passed all output limits

**Found by** a model tester of the commands and limits. A pipeline of 3,000 swaps of 100 KiB was reset after about 100 replies, and had replaced every value.

**Cause.** Only the output that existed at the proposal was checked, and a reply cannot wait once its write is in the log.

**Fix.** A write reserves its reply, and those of the reads before it, against the limit of unread replies and the buffer memory. Its own reply also takes the handler budget.
The size is that of the stored value, or of a larger one that an unapplied write may store (`kv.CopyEstimator`).

**Tests.** `TestWritesInFlightReserveTheirReplies`. On real processes all 3,000 and all 9,600 replies arrive, with a peak of 341 MiB instead of 2.6 GiB.

**Cost.** A connection has at most 16 MiB of previous values in flight.
