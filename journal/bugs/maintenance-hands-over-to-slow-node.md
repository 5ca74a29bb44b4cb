# Maintenance returned leadership to a slow node

Found by a model tester of the operator's tools. A requested return omitted the latency check of the automatic one, and writes stalled for seconds.

It applies that check, but accepts latencies up to 200 ms, so that a busy host still gets even leaders.

Test: `TestLeadershipDoesNotReturnToASlowNodeOnRequest`. The case passes on real processes. Cost: a return waits for two latency samples.
