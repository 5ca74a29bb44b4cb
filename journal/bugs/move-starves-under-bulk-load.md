# A slot move does not end under a bulk load

**Found by** a model checker of the gateway, on processes. One connection sent debits to 40 keys as fast as a gateway took them, while `shard move` moved slots with some of those keys. No request failed, and no reply was wrong.

| Release | Delay of each link | Slots | Result |
|---|---|---|---|
| This one | 30 ms, without load | 0-6000 | Moved in 0.9 s |
| This one | 30 ms | 0-6000 | Not moved in 60 s. It started again, because the feed had dropped its records |
| This one, and 0.4.0 | 30 ms | 0-1000 | Moved only when the load ended, after 34 s |
| This one | None | 0-1000 | Moved only as the load ended, after 31 s. Another run, with 2 ms, took 2.7 s |
| This one | 5 ms | One without writes | Not moved in about 40 s |

**Cause.** `followEffects` sends one step to the target, with at most 16 KiB of effects from at most 2,048 feed records of any slot, and waits for its commit. It releases the slots only once one step holds all missing effects. A source that writes more during each commit stays ahead, and nothing throttles its writes. Each step counts as progress, so the stall timeout does not end the move.

**Open.** No fix has been tried. One would send larger or concurrent steps while the target falls behind, and throttle the source's writes if that does not suffice.

**Test.** `TestKnownIssueMoveFailsIfWritesExceedOneStepInEachCommit` shows the limit of 16 KiB, but not that of the records.
