# The size of the lease model

## Problem

The Spin model in `spec/` must be searched exhaustively within three minutes on two cores, and still be detailed
enough that each planted defect yields a counterexample.

## What was tried

The figures are for the smallest size: three nodes, two terms, one round a term, and a promise of two ticks.

| Model | States |
|---|---|
| A transcription of the code: vote requests and grants, durable and volatile votes, every clock rate on every node | over 7 million, stopped after 70 s |
| Clocks that time only a promise always run fast; only node 0 campaigns in term 1 | over 9 million, stopped after 45 s |
| One winner a term is assumed, so a vote is one step and names no candidate; no terms from responses | complete in 4 s |
| No record of released terms; term 1 is unopposed; acknowledgements to a former leader are discarded | 177,915 |

The first guess was that the clocks made the state space large. Fixing their rates made the search two to three times faster, but
it still did not finish: the election's bookkeeping was the cause, and P3 depends on little of it.

Timers count down instead of comparing timestamps, so time and the number of restarts need no bound.

## Result

The model found no violation of P3 in the protocol. Three terms with a promise of three ticks passed 14 million states
without finishing in 45 s, so that size uses two ticks. A release that ignores its term is planted at three terms, to
show that the third term adds coverage.
