# The divergence alert missed a node that repaired itself

**Found by** a model tester of monitoring. The repair ended between two scrapes.

**Cause.** The only series was a gauge of the leader's current view.

**Fix.** The leader counts the event `state-diverged`, and the alert also fires on its increase. A node with a conflicting history sets the gauge for itself. A diverged leader exits with its counter, so a node that starts with divergence as its stored recovery cause counts the event again. The alert also fires if that count is positive after a restart, which covers a second divergence of one node.

**Tests.** `alerts_test.yml` and `TestDivergedNodeRebuildsItself`. The case passes on real processes.

**Cost.** None.
