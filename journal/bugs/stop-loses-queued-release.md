# A stop dropped the release of an earlier handover

**Found by** a model tester of the core. Under a bulk load on links of 4 Mbit/s, a slow leader handed over by itself and got SIGTERM while its release was queued behind appends. It exited after 0.2 s, and no leader served for 10.3 s. a048044 did the same.

**Cause.** A stopping node waited for a successor only if it led during the stop. One that had just stepped down left like a follower, before [the reset of its backlog](handover-release-behind-backlog.md).

**Fix.** A stopping node stays, within the limit of the stop, while a connected voter has not acknowledged its release and no later leader is known. A voter whose connection the node has itself reset for a release counts as connected for 1.5 s.
If the release is still unacknowledged when the time for a handover ends, the node resets the connections with a backlog.

**Test.** `TestStopDeliversTheReleaseOfAnEarlierHandover` delays the release in the node. No test isolates the two rules about resets.
In nine runs of the tester's script, the node exited after 0.6 to 1.0 s, and another leader served after 1.9 to 2.5 s. With an election timeout of 60 s, that took 8.2 to 11.0 s in three runs.

**Cost.** A former leader uses its whole limit if a voter is connected but silent and no successor is elected. Stops of a leader, a follower, a former leader and all three nodes of an idle shard took 0.12 s, against 0.12 to 0.15 s before (medians of six).

**A second path.** A model tester of the fix stopped a leader on links of 2 Mbit/s with a round trip of 150 ms. The reset came 250 ms before the loop ended, the new connection took longer, and the next leader came after 14 s
in 11 of 12 runs (a048044: 5 of 12). The release now gets a third of the extension for slow links, and none of 20 runs failed (`TestStopLeavesTimeToReconnectForTheRelease`). A handover on such links has up to 0.83 s less.

**Limit.** A release that cannot be delivered within the limit of the stop is lost, and the shard waits for an election timeout, as after a crash.
