# Joined machines took the same monitor port

Found by a model tester of the operator's tools. A restarted machine failed to bind its monitor port, which depends on the order in which a process has learned of the machines.

New machines are ordered by node ID, and the members file keeps the order. Once a layout has changed, a failed monitor is logged and retried, and the nodes run. A supervisor that never saw a since retired machine can still choose a port that is taken.

Test: `TestMonitorPortsOfJoinedMachinesAreStable`. The case passes on real processes. Cost: an optional key in `members.json`.
