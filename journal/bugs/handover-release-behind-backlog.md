# The release of a handover waited behind queued appends

**Found by** a model tester of network faults. After the leader's uplink fell to 500 kbit/s, no election began for 11 to 35 s after its release.

**Cause.** [The reset of connections with a backlog](release-behind-queued-appends.md) followed only the loss of a quorum.

**Fix.** It also follows a stop or a removal, and a handover after E/10. An immediate reset would drop the last entries of a transfer.

**Tests.** `TestHandoverDiscardsBacklogAfterTimeForItsLastEntries` covers the choice of the timeout. On real processes, the last trials of four runs had an election 0.2 to 0.7 s after the release.
Three runs without the fix took 2.5 to 4.7 s, so they did not reach the tester's longer outages.

**Cost.** A reconnection.
