# A release waited behind queued appends

**Found by** the simulator, with narrow links. On real processes, links that narrowed to 60 KB/s under a bulk load left two healthy nodes without a leader for the 60 s observed.

**Cause.** The leader released after 0.7 E, but megabytes of appends were queued ahead of the release, and each renewed a promise.

**Fix.** A leader that loses its quorum resets the connections with a backlog. The simulator's narrow links have a bounded queue instead, because it has no sockets.

That left two cases. A backlog in a proxy does not show in the kernel, so the leader also resets a connection whose release is unacknowledged for 1.5 s.
And the kernel ended each blocked connection after about 4 s, whereupon the new one confirmed a round, so the leader kept its quorum. It now releases once a commit has waited for 0.7 E, and at least 3.9 s,
if its round trip is mostly long and a follower reports a low latency.

**Tests.** `TestDiscardBacklogResetsOnlyConnectionWithBacklog`, `TestReleaseIsPendingUntilItsAcknowledgement` and `TestLeaderReleasesAlthoughEachReconnectionConfirmsARound`.
On real processes a successor served after 5.3 to 9.7 s in eight runs. Without the last rule, two of 13 runs took over 20 s. The reset after 1.5 s was not measured by itself.

**Cost.** A reconnection. Neither limit shrinks with `fast`, where this fault can therefore last more than 2 E.

The expected failure `release_behind_queued_appends` in test/knownissues shows what remains.
