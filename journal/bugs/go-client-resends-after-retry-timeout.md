# The Go client resent a debit after a long pause

Found by a model tester of the clients. A process that was paused for longer than the retention, just before a resend, charged twice in one call.

**Cause.** Only the 50 ms monitor removed expired requests, so the writer could run first. Also, Go's monotonic clock stops while the machine is suspended, so no request expired then.

**Fix.** The age is checked when a request is sent, on a clock that adds each suspend as `CLOCK_BOOTTIME` measures it. A pause after that check is covered by [the deadline in the node](go-client-attempt-outlives-retention.md). The test host cannot be suspended, so that part follows clock_gettime(2) and was not reproduced.

**Test.** `TestRequestIsNotSentAfterAPauseBeyondRetryTimeout` and `TestClockCountsASuspendButNoStepOfTheWallClock`. On real processes: 0 of 40 cards were charged twice.

**Cost.** A reading of the wall clock for each request. A system call for `CLOCK_BOOTTIME` each time was tried first: on a saturated host, three alternating runs of `BenchmarkSubmitAtPeakRate` gave 239,000 to 285,000 reads/s instead of 346,000 to 358,000. So it is read only after the wall clock has jumped, which is within the noise: 257,000 to 340,000 against 256,000 to 314,000.
