# The divergence alert missed a node that repaired itself

**Found by** a model tester of monitoring. The repair ended between two scrapes.

**Cause.** The only series was a gauge of the leader's current view.

**Fix.** The leader counts the event `state-diverged`, and the alert also fires on its increase. A node with a conflicting history sets the gauge for itself. A diverged leader still loses its counter when it exits.

**Tests.** `alerts_test.yml`. The case passes on real processes.

**Cost.** None.
