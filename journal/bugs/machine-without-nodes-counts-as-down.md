# `LeasekvMachineDown` fired for a running machine without nodes

**Found by** a model tester of the operator's tools, after the restart of a machine that a shrink had emptied.

**Cause.** Such a machine served only the health checks, and Prometheus sets `up` to 0 for the status 404.

**Fix.** It serves an empty `/metrics`.

**Test.** `test/maintenance/idle_monitor_test.go`, which expected the 404.
