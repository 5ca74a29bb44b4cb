# A node in a crash loop fired no alert

**Found by** a model tester of monitoring. A follower that was killed during each load was never ready.

**Cause.** Each restart reset the alert for nodes that are down, and each exit the one for nodes that are not ready.

**Fix.** The second counts every node that has responded within 5 minutes.

**Tests.** `alerts_test.yml`. The case passes on real processes.

**Cost.** A node that has long been unready and then stays down fires both for 5 minutes.
