# A deferred probe gave one client's read the reply to another's

**Found by** a model tester. While a capture was pending in the slot of a shard's probe key, a `SCAN` through a gateway returned another client's page.

**Cause.** The node deferred the router's `EXISTS` like any read, and numbered it. The router counted only deferred requests, so each later `RESUMED` selected the wrong one.

**Fix.** The router reserves the number of a deferred command, and drops its reply. The marker itself answers a probe, because only the holder of the lease defers. Routers of 0.4.0 stay in use, so a node also defers no probe.

**Tests.** `TestDeferredProbeShiftsNoReply` and `TestProbeIsAnsweredInOrder`.

**Cost.** The reads behind such a probe wait for one commit.
