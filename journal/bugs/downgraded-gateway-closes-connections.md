# Replacing a gateway by one of 0.4.0 closed connections

**Found by** a model checker, and reproduced by another on real processes, with and without TLS. No release has it.
Each of 20 connections had a debit that ended over 1 s after the handover began. All 20 were closed without their reply.

**Cause.** After 1 s, a connection [takes its unsent replies along](replacement-deadlocks-large-pipeline.md), and a successor of 0.4.0 then closes it. That second counted from the start of the handover, so a later reply left before the first attempt to send it.

**Fix.** Each connection counts the second from the end of its last request.

**Test.** `TestReplyLongAfterTheHandoverIsSentBeforeItsConnectionLeaves` fails without the fix.

**Open.** Such a successor still closes a connection whose replies do not fit its socket within that second: `downgraded_gateway_closes_slow_reader` in test/knownissues.
The predecessor cannot tell the releases apart, because a gateway of 0.4.0 refuses a successor with another handover version. No fix was built.
