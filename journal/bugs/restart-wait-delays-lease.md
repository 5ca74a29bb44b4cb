# The restart check delayed the lease of a lagging majority beyond two election timeouts

**Found by** a [soak](../soak.md#31-minutes-with-services-at-24bfb5e0), with gaps of 22.2 and 21.3 s, and by a model tester of elections, with up to 21.1 s. In both, a bare majority restarted under a lag of 300 ms.

An election and a takeover under that lag take about 4.5 s. They began only after the restart check, whose timeouts began only after the load.

| Case | Phases | Fix |
|---|---|---|
| Two voters are unreachable | Load, E, election | A loading node pings its peers. For one that sends nothing, E counts from the first ping |
| The holder of a newer log dies before it is copied | Load, 1.5 E, election | Pre-vote and vote run in the last E/4 of the wait. The vote is withheld until 1.5 E |

The soak's logs do not separate the load from the copy. A load can also be [staggered](../restart-time.md#staggered-loads) by up to E, which fits its 8 s. The simulator misses the limit with loads of 8 and 11 s, and meets it with 4 s.

## What rollback detection keeps

- Every peer gets a whole E to show that it runs. One that does, even while both load, gets E from the end of the load, as before. So a holder that starts within E and loads for as long is still awaited.
- Every peer gets at least E/4 to answer a probe. The shorter wait needs feature version 5, because an earlier release is silent while it loads.
- No leader with an older log exists before 1.5 E. Any message from a holder cancels the withheld vote.

**Cost.** A holder that is unreachable from the start of the process until E later, and until E/4 after the load, is now missed. It used to have until E after the load. No wait that includes this time can meet P5.
The limit can still be missed if the load takes over about 1.3 E, or if a long load meets a peer that is heard and never answers.

## Rejected

- Counting both timeouts from the start of the process: after a long load, a node would not wait for a holder that loads a little longer.
- Only early pre-votes: they gain 0.9 s, and up to 1.1 s were missing.
- Resuming the wait whenever a silent peer appears: its pings then ended the lease of the new leader.

## Tests

`internal/check/sim/restart_wait_test.go`. The two tests of a lagging majority fail without the fix. Those of holders fail if contacts, the minimum wait or the withholding are removed.
On processes, with disks stalled for the first 6.5 s, the first case took 21.2 and 21.3 s before, and 14.0 and 14.1 s afterwards. The second took 14.1 to 18.4 s in eight clusters.
