# Elections while every sync is slow

## Problem

With `fast` on a saturated host, chaos runs violated P5 twice through repeated campaigns. The simulator's disks were either fast or stalled, so no seed had shown it.

## Reproduction

A modified simulator, not committed, cut the power of the leader of five nodes with the `fast` timing. Each disk job took a log-uniform time from a twentieth of a maximum up to it.
Pauses of up to 400 ms on every node, without slow disks, caused a second campaign in only 2 of 200 seeds, so the syncs were the cause. The traces showed two defects:

- The waits after a vote ran from when it was cast. A voter could grant a pre-vote while its vote was still queued, or campaign in the iteration in which it sent the deciding vote.
- The second test of an idle disk began exactly when the promise ended, so every vote waited for two syncs.

Time until a successor held a lease, median / worst of 200 seeds, and the most campaigns in one:

| | Syncs up to 200 ms | Up to 400 ms | Up to 600 ms |
|---|---|---|---|
| Before | 1.21 / 1.82 s, 4 | 1.40 / 2.48 s, 6 | 1.64 / 4.18 s, 11 |
| The waits last until E/10 after the vote's sync | 1.21 / 1.48 s, 2 | 1.39 / 1.80 s, 2 | 1.60 / 2.58 s, 3 |
| And the second disk test is due E/10 later | 1.17 / 1.34 s, 1 | 1.36 / 1.90 s, 3 | 1.55 / 2.63 s, 2 |

A backoff that doubles with each failed term was rejected without a trial: it would use up the margin of P5 in runs with lag and a stalled disk.

## Limits

A takeover needs a vote's sync and a promise's sync in sequence, so syncs of E/2 exceed 2 E even in one campaign. A candidate whose own sync is much slower than those of its voters is still replaced, because its disk may be stalled.
