# The restart check delayed the lease of a lagging majority beyond two election timeouts

**Found by** a [soak](../soak.md#31-minutes-with-services-at-24bfb5e0), with gaps of 22.2 and 21.3 s, and by a model tester of elections, with up to 21.1 s. In both, a bare majority restarted under a lag of 300 ms.

An election and a takeover under that lag take about 4.5 s. They began only after the restart check, whose timeouts began only after the load.

| Case | Phases | Fix |
|---|---|---|
| Two voters are unreachable | Load, E, election | Open: see below |
| The holder of a newer log dies before it is copied | Load, 1.5 E, election | Pre-vote and vote run in the last E/4 of the wait. The vote is withheld until 1.5 E |

The soak's logs do not separate the load from the copy. A load can also be [staggered](../restart-time.md#staggered-loads) by up to E, which fits its 8 s. The simulator misses the limit with loads of 6, 8 and 11 s, and meets it with 4 s.

Rollback detection is unchanged: no leader with an older log exists before 1.5 E, and any message from a holder cancels the withheld vote.

## Reverted: a shorter wait for silent peers

A loading node pinged its peers. For one that sent nothing, E counted from the first ping, and lasted at least E/4 after the load. With disks stalled for 6.5 s, the lease came after 14 s instead of 21 s.
A model tester of that change lost a write with it, with the default timing and identity files. One node crashed within a second of a debit, was rolled back, and loaded for 8 s. A holder started 6 s later.
By then the shard had approved 70 after 60 on a limit of 100, whereas 0.4.0 was still waiting, and kept the debit. An outage of a few more seconds is the smaller harm.

## Built and not kept: the early vote for silent peers

The withheld vote of the second case also ran in the last E/4 of the wait for peers that had not answered. These are the simulator's seconds until the lease, in 20 seeds:

| Load, s | 4 | 6 | 7 | 8 | 11 |
|---|---|---|---|---|---|
| Without it | 18.3 to 18.9 | 20.3 to 21.2 | 21.3 to 22.2 | 22.3 to 23.2 | 25.3 to 26.2 |
| With it | 16.5 to 17.4 | 18.5 to 19.1 | 19.5 to 20.1 | 20.5 to 21.4 | 23.5 to 24.4 |

The soak's load still misses the limit, because the delivery of the vote and the first commit take 2.5 s after the wait.
By the code, it also weakens the check. A peer that answers within E makes the node assume that its vote in the peer's term is spent, and an early vote would already be stored by then. Only the random term gap would prevent a second vote after a rollback.

## Rejected

- Counting both timeouts from the start of the process: after a long load, a node would not wait for a holder that loads a little longer.
- Overlapping the wait with the load in any other way: a holder that starts just under E after the load must still prevent the first commit. No lease can then precede the load plus E and a takeover, whatever runs earlier.
- No wait after a restart within one boot: the boot record exposes a rollback of the volume, but a snapshot of a whole virtual machine rolls that record back too.
- Only early pre-votes: they gain 0.9 s, and up to 1.1 s were missing.

## Tests

`internal/check/sim/restart_wait_test.go`. `TestLaggingMajorityPreparesItsElectionWhileItWaitsForANewerLog` fails without the early vote, and `TestRolledBackNodeWaitsForAHolderForATimeoutAfterItsLoad` with the shorter wait.
`TestKnownIssueLongLoadDelaysTheLeaseOfALaggingMajority` shows the first case. On processes, the second took 14.1 to 18.4 s in eight clusters.
