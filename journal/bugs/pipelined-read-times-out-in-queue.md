# Reads deep in a pipeline were refused unattempted

**Found by** a model tester of the commands and limits. With quorum reads, 398 of 500 reads between successful writes got `TRYAGAIN`.

**Cause.** The timeout of a read included its time behind earlier requests.

**Fix.** Each successful request restarts the timeout of those behind it. One round also confirms all queued reads, even if they run later.

**Tests.** `TestReadTimeoutExcludesTheTimeBehindSuccessfulRequests`. On real processes none of 1,000 requests fails in either variant.

**Cost.** None.
