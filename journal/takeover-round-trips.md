# Round trips before a new leader's first read

## Problem

With a loop lag of 0.03 E on every node, a round trip takes up to 0.12 E, and P5 leaves room for about seven. A takeover needed up to six:
pre-vote, vote, a rejected append, the commit, its confirmation, and the state hash. One split vote then exceeded 2 E.

## Changes

| Cause | Change |
|---|---|
| The first append was rejected by a shorter log | The leader starts where the follower's probe answer said that its log ends |
| A node assumed for E/5 that it was electable, and blocked the others | It probes in the last quarter of its promise |
| Followers could report the hash of the inherited tail only after its confirmation | The leader needs agreement on the state with which it was elected. A divergence within the tail is found like one in any later entry: a round trip afterwards |
| Two nodes that could not hear each other both won their pre-votes | A voter defers its vote while a contender that precedes the candidate is asking |
| A node that could not be elected had stopped its disk tests, and granted a pre-vote with a stalled disk | It tests the disk first, which delays an election after a long outage by E/200 |

Serving the unaffected keys before the first entry is confirmed was rejected without a trial: the slowest runs have an inherited tail that writes the keys.

## Results

A modified simulator, not committed, lagged every run, injected at most three faults, raised the probabilities of restarts, tails and faulty minorities,
and stopped after the P5 check. The changes were measured in two groups, not one by one. Runs by the time until reads resumed:

| | Seeds | 1.7 to 1.8 E | 1.8 to 2 E | Over 2 E |
|---|---|---|---|---|
| Before | 15,000 | 1,226 | 148 | 2 |
| First three changes | 40,000 | 34 | 2 | 1 (a [stuck confirmation](checking-confirmed-commits.md)) |
| All | 80,000 | 126 | 3 | 0 |

The slowest run took 1.94 E: a leader released at 1.07 E, and a partly connected node then blocked the others for E/5. So the bound is empirical.
