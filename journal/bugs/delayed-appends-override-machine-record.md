# A pause let delayed appends override the machine records

**Found by** a model tester of the [override by a current leader](old-hints-override-machine-record.md).

**Symptom.** Two nodes started on the directories of an earlier `init`, whose leader had only been paused and still led. They were then paused for 22 s, and afterwards served the old balance (P2).

**Cause.** The two election timeouts were measured between the arrivals of appends. The leader had released long before, but its last appends waited in the sockets.

**Fix.** Each append counts for at most one heartbeat interval. The leader's send time would be exact, but appends do not carry it.

**Test.** `TestDelayedAppendsDoNotCountAsLeadership`. On real processes the read is refused.

**Cost.** A minority with a wrong record rejoins later if its leader lags or has a longer heartbeat interval.
