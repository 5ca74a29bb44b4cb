# A split vote after a long wait

## Problem

Seed 4,631,146 at ad9efc0 violated P5, as the only one of seeds 4,000,001 to 5,000,000. The only majority was three nodes, each
with a loop lag of 0.03 E. One had just restarted, and a fourth node with a newer log reached only that one, so the restart check
withheld its vote until 1.6 E. The other two had granted each other's pre-votes for 0.7 E by then. The worse one had spent its
one yield of the term at the start of that wait. The third node granted both in one iteration, both campaigned, and the vote was
split. The next election ended at 1.88 E, and the third node then needed a snapshot.

## Options

| Option | Result |
|---|---|
| A better candidate refuses the pre-votes of a worse one | Not built: it blocks forever if only the worse one reaches a majority |
| A voter grants one pre-vote in an interval | Not built: voters can choose different candidates, which would delay ordinary failovers |
| With a quorum of pre-votes, wait E/20 once a term for any better candidate that is still asking | No violation, but a worse tail: a newer log that cannot win cost every such run 0.05 E |
| The same, only for a better rank with an equal log | Chosen |

Each of ten ranges of 100,000 seeds has a slowest resumption. These are the median and the maximum of the ten:

| | Violations | Median | Maximum |
|---|---|---|---|
| Before | 1 | 1.86 E | Over 2 E |
| Any better candidate | 0 | 1.92 E | 1.99 E |
| Equal log only | 0 | 1.87 E | 1.93 E |

The seed now resumes at 1.87 E, and the last script of `internal/check/sim/testdata/regressions.txt` fails without the change. An ordinary
failover does not wait, because the first yield has already stopped the worse candidate. The margin of P5 remains thin
whenever the restart check runs to its end.
