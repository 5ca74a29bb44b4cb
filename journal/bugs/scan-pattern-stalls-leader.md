# A slow `SCAN` pattern deposed the leader

**Found by** a model tester of the commands and limits. 200 clients that matched a 256-byte pattern against keys of 4 KiB delayed other requests by 20 s.

**Cause.** A scan checked its cost after 16 keys. The budget grew with the lag, so work slower than its estimate made each iteration longer than the last.

**Fix.** The step shrinks with the size of the pattern. Each of the two rounds of bulk work in an iteration also ends after a quarter of the previous lag, at least 4 ms, so the lag converges whatever the estimates.
A scan does not run under a lease that has ended.

**Tests.** `TestSlowBulkWorkEndsTheBudget` and `TestScanWithALongPatternVisitsFewLongKeys`. On real processes the slowest request took 0.23 s, with no election.

**Cost.** A clock reading for each bulk request.

On a saturated host, 2 of 12 runs still ended early. The one with logs showed a voluntary handover, because the round trip had risen to 45 ms. A scan is therefore also charged
for its matching, and five further runs passed with at most 0.12 s. Such scans still occupy the whole loop, so that handover remains possible.
