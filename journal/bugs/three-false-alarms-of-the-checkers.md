# Three false alarms of the checkers

**Found by** a model tester of elections (the first two) and a [soak](../soak.md#31-minutes-with-services-at-24bfb5e0).

| Alarm | Cause | Correction, and why it is as strict |
|---|---|---|
| The simulator: "has not replaced its diverged state" (seed 1000730004356 at d79a699c) | The limit of the repair also required an answer to every request, but a removed node holds one for `request_timeout` | The repair keeps its limit and all conditions on the members. `checkConvergence` follows, and requires the answers. The seed passes with that change alone |
| `f1-restart` with three replicas violates P4 | The old leader reaches one follower, which makes a majority | The scenario then cuts that link too, and forbids answers as before |
| P3 is inconclusive | The service of a paused follower confirms reads without renewing the lease | Such an answer needs no serving interval while `lease_reads` stands still. It still violates P3 during another node's lease. `TestCheckAttributesEachAnomalyOfARun` has the case, and four neighbours that must fail |
