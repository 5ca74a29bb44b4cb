# The load generator panicked when a queued request expired

**Found by** `chaos soak --shards 64` at cda8510, which ended after 8 minutes with an index out of range in `issueRequests`.

**Cause.** Since [the router checks a request's age as it sends it](go-client-resends-after-retry-timeout.md), a submission can fail a request at once.
The generator's handler of that failure emptied the list of requests that it was still submitting. The Go client is not affected: its handler only queues the failure.

**Fix.** The handler reads the time without emptying that list. It costs nothing.

**Test.** `TestRequestsThatExpireBeforeTheirSubmissionFail` gives the same panic without the fix.
