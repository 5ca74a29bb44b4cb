# A total order of pre-vote requests

## Problem

With a [realistic lag](restart-check-copies-logs.md#why-the-simulator-missed-it) of 0.03 E, a round trip takes 0.09 to 0.12 E, which is the whole range of the random
backoff. Two candidates split the vote up to four times in a row, and 12 of 20,000 seeds violated P5 although logs were copied. The yield and the
[head start](split-vote-after-a-long-wait.md) applied once a term, because a better candidate may be unable to win.

## Decision

A node learns from its probes whether a majority could vote for it, and states that, with its rank, in each pre-vote request. No node grants a pre-vote, or
campaigns, while an electable node with a newer log or a better rank is asking. That needs no limit, and replaces both rules. The sender states the rank,
because two nodes with different rankings would otherwise wait for each other forever.

The slowest seeds then showed four further causes:

| Cause | Change |
|---|---|
| After a partition, two nodes learned at the same time that they were electable and had their pre-votes | A request that is marked unelectable is refused. An election after an outage starts up to E/40 later |
| A voter granted pre-votes E/10 after its vote, before the winner's first append could arrive | E/5 |
| A node with an idle, stalled disk campaigned, which cost 0.33 E | It writes an empty batch after E/2 without a heartbeat. Syncing the own vote before the requests was rejected: a slow sync would split votes |
| An old candidacy won just as the first contender raised the term | A blocked candidate stops requesting votes |

## Results

Seeds 1 to 40,000, by the time until reads resumed. In 30% of them every node lags, and an undisturbed election then ends at 1.4 to 1.5 E.
The last change of the table is not included.

| | Below 1.5 E | 1.5 | 1.6 | 1.7 | 1.8 | 1.9 | Over 2 E |
|---|---|---|---|---|---|---|---|
| Before | 37,669 | 1,542 | 515 | 126 | 69 | 32 | 47 |
| Copied logs and the order | 38,968 | 798 | 198 | 27 | 6 | 3 | 0 |
| With the further changes | | | | 9 | 1 | 2 | 0 |

The remaining tail combines that lag with partial links, a stalled disk or a snapshot. A node assumes for E/5 that it is electable, which delays the others if it is not.
Probing before the promise ends was [added later](takeover-round-trips.md).

## A lag of 300 ms with the fast profile

A round trip then takes 0.9 s, the whole lease, and the leader stepped down one lease after it had sent the last confirmed round. Reads that wait for
a round would have succeeded. The timeout now runs from the confirmation, if that came within the lease or `request_timeout`. Conversely, a leader whose rounds are
all confirmed too late for both now steps down. That alone failed at the onset of the lag, so a leader that has sent fewer than six rounds waits for `request_timeout`.

In 12 s of lag on real processes, the longest gap in reads was 11.3 s before and 1.2 s afterwards, in three runs each. If the leader is killed during that lag,
an election takes 5.9 to 9.4 s; before, none succeeded in 20 s. Its three round trips cannot fit into 2 E.
