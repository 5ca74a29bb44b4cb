# Latency hid a drift of six times the bound

**Found by** a model tester of monitoring. With 300 ms of lag, a clock that ran 3% fast fired no alert.

**Cause.** Each measurement covered one election timeout, less the round trips at both ends.

**Fix.** The drift is also measured over up to 30 such intervals.

**Tests.** `TestLastingDriftIsReportedDespiteLatency`. The case passes on real processes.

**Cost.** None.
