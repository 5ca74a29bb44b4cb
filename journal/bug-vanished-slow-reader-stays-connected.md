# A vanished client that had stopped reading kept its connection for minutes

**Found by** the author of the fix of the closed receive window, and reproduced by a model tester. A client had not read for 30 s when its packets were dropped. Its connection was open 75 s later.

**Cause.** The node waits for three unanswered probes, which Linux backs off to 2 minutes apart.

**Fix.** While output is pending, `TCP_RTO_MAX_MS` keeps them at most 15 s apart. Linux has that option from 6.15. On older kernels the delay remains.

**Tests.** `TestProbesOfAClosedWindowFitTheUnreachableTimeout`. On real processes the connection closes after 60 s.

**Cost.** A probe every 15 s for a client that does not read.
