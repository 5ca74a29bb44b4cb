# The iterations of a payment under lag

## Problem

With a lag of 300 ms in every node's loop, no payment may miss 2 s. [An earlier count](gateway-scheduling.md#all-loops-lag-by-300-ms) took the commit and its confirmation for the limit. Those are four messages, but a debit passed nine iterations of the leader:

| Step | Iterations | Now |
|---|---|---|
| The batch waits 20 ms for the previous commit, which becomes a whole iteration | 1 | 0: a lagging loop proposes at once |
| The append waits for the end of the iteration | 1 | 0: it is sent before the clients are served |
| A follower reads it, and finds its sync complete in the next iteration; the leader reads the response | 4 | 1: a slow iteration reads the peers again before it ends, and waits for a sync for up to 1/16 of its lag |
| The commit and its confirmation | 3 | 1 |

The request also waits for up to one iteration until it is read. A lagging gateway adds two or three.

## Measurements

Three shards of five nodes on a busy host, one run of 14 to 25 s for each cell, with the lag starting under load. Cells give the typical p50 of a second and the slowest debit, in seconds.
The first two rows had 300 debits and 2,000 reads a second on pipelining connections, and the others 100 and 500 on pools.

| Build | Nodes lag | Gateways too | All lag, Go client |
|---|---|---|---|
| Before | 3.0, 7.9 | 5.5, 11 | 3.7, 6.0 |
| The second pass of a slow iteration | 2.0, 4.8 | 2.4, 4.3 | 1.7, 2.6 |
| No grant after two iterations of 200 ms | 1.16, 2.0 | 1.7, 2.3 | 1.3, 1.95 |
| Routers send payments to a node that lags | 1.07, 1.6 | 1.7, 2.2 | 1.08, 1.9 |
| The early send alone | 1.08, see below | 1.7, 2.4 | 1.07, 1.5 |
| Also the immediate proposal | 0.76, 1.2 | 1.4, 1.8 | 0.76, see below |
| Also the reported stall, at a load average of 270 | **0.76, 1.43** | **1.38, 1.82** | **0.77, 1.25** |

- **Grants cost iterations under lag.** A route's timeout of 100 ms and two round trips kept expiring, and so did a lagging service's 100 ms. A node with three iterations a second syncs rarely anyway.
- **A router held its writes after 200 ms of silence,** which a lagging node always exceeds, so they took two round trips. Writes without a request ID still wait, because they cannot be resent.
- **A mistake:** a follower's ping could now complete between two iterations. It reported 54 ms against its leader's 355, and the handover stalled debits for 4.3 s; the run before had an untraced 4.8 s. A node now reports at least its stall.

## Limits

- The injected lag is one stall in each iteration. A node that is stalled between any two system calls gains nothing from the second pass.
- A pipelined debit also waits for its connection's earlier reads of the slot, and for all earlier replies. Those reads took up to 2.6 s through lagging gateways.
- At 200 to 300 ms, the silence of a lagging node resembles a failure. Payments in its first second can be held for one round trip.
