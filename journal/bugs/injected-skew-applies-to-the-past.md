# An injected slow clock can end a shared lease instead of extending it

**Found by** `TestReadLinksEndWithTheLeaseThatTheReaderTimes`, which failed 10 of 30 runs on tmpfs and 2 of 15 on a disk. It expects a stale read from a leader whose clock is 20 times too slow.

**Cause.** The fault injector converted the lease's start to host time with the present rate, although the lease began before the skew. The start then preceded the gateway's own, so the gateway refused the lease. Only clusters with injected faults were affected.

**Fix.** A reading from before the present distortion is converted without a skew.

**Test.** `TestSkewDoesNotApplyToEarlierReadings`. The first test then passed 30 of 30 runs on tmpfs.
