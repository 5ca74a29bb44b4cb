# The restart check delayed the lease of a lagging majority beyond two election timeouts

**Found by** a [soak](../soak.md#31-minutes-with-services-at-24bfb5e0), with gaps of 22.2 and 21.3 s, and by a model tester of elections, with up to 21.1 s. In both, a bare majority restarted under a lag of 300 ms.

An election and a takeover under that lag take about 4.5 s. They began only after the restart check, whose timeouts began only after the load.

| Case | Phases | Fix |
|---|---|---|
| Two voters are unreachable | Load, E, election | Open: see below |
| The holder of a newer log dies before it is copied | Load, 1.5 E, election | Pre-vote and vote run in the last E/4 of the wait. The vote is withheld until 1.5 E |

The soak's logs do not separate the load from the copy. A load can also be [staggered](../restart-time.md#staggered-loads) by up to E, which fits its 8 s. The simulator misses the limit with loads of 8 and 11 s, and meets it with 4 s.

Rollback detection is unchanged: no leader with an older log exists before 1.5 E, and any message from a holder cancels the withheld vote.

## Reverted: a shorter wait for silent peers

A loading node pinged its peers. For one that sent nothing, E counted from the first ping, and lasted at least E/4 after the load. With disks stalled for 6.5 s, the lease came after 14 s instead of 21 s.
A model tester of that change lost a write with it, with the default timing and identity files. One node crashed within a second of a debit, was rolled back, and loaded for 8 s. A holder started 6 s later.
By then the shard had approved 70 after 60 on a limit of 100, whereas 0.4.0 was still waiting, and kept the debit. An outage of a few more seconds is the smaller harm.

## Rejected

- Counting both timeouts from the start of the process: after a long load, a node would not wait for a holder that loads a little longer.
- Overlapping the wait with the load in any other way: a holder that starts just under E after the load must still prevent the first commit. No lease can then precede the load plus E and a takeover, whatever runs earlier.
- Only early pre-votes: they gain 0.9 s, and up to 1.1 s were missing.

## Tests

`internal/check/sim/restart_wait_test.go`. `TestLaggingMajorityPreparesItsElectionWhileItWaitsForANewerLog` fails without the early vote, and `TestRolledBackNodeWaitsForAHolderForATimeoutAfterItsLoad` with the shorter wait.
`TestKnownIssueLongLoadDelaysTheLeaseOfALaggingMajority` shows the first case. On processes, the second took 14.1 to 18.4 s in eight clusters.
