# A release waited behind queued appends

**Found by** the simulator, with narrow links. On real processes, links that narrowed to 60 KB/s under a bulk load left two healthy nodes without a leader for the 60 s observed.

**Cause.** The leader released after 0.7 E, but megabytes of appends were queued ahead of the release, and each renewed a promise.

**Fix.** A leader that loses its quorum resets the connections with a backlog. The simulator's narrow links have a bounded queue instead, because it has no sockets.

**Tests.** `TestDiscardBacklogResetsOnlyConnectionWithBacklog`. On real processes a successor served after 26 s, which includes the buffers of the proxy that limited the rate.

**Cost.** A reconnection. Appends in buffers beyond the leader's machine still arrive.
