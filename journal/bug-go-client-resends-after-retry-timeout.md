# The Go client resent a debit after a long pause

Found by a model tester of the clients. A process that was paused for longer than the retention, just before a resend, charged twice in one call.

**Cause.** Only the 50 ms monitor removed expired requests, so the writer could run first. Also, Go's monotonic clock stops while the machine is suspended, so no request expired then.

**Fix.** The age is checked when a request is sent, on `CLOCK_BOOTTIME`. A pause after that check is covered by [the deadline in the node](bug-go-client-attempt-outlives-retention.md). The test host cannot be suspended, so that part follows clock_gettime(2) and was not reproduced.

**Test.** `TestRequestIsNotSentAfterAPauseBeyondRetryTimeout` and `TestRetryTimeoutRunsOnTheClockThatCountsSuspend`. On real processes: 0 of 40 cards were charged twice.

**Cost.** One system call for each request and each batch.
