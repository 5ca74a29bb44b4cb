# Routing stock clients during an outage

## Problem

Followers can answer reads without a leader, but a stock client goes only where the slot map sends it, and the map named the failed leader until the election 10 s later.

## Design

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How does a node learn that a majority hears no leader? | Two message types, a suspicion and its denial, handled before any term or election logic. A healthy shard sends none | A flag in probes or queries: their handlers copy entries and adopt terms, so routing would change elections |
| Who is master meanwhile? | The reachable voter with the best election rank, the *substitute*. A majority waits 20 ms for the other voters' reports, so that the map changes once | The first node to see a majority: every follower does at the same time after a reset |
| How does a hint change within a term? | A second hint for each shard, with a counter and the publisher's ID as its version, sent only to peers of protocol 3. The substitute, or a leader that hears a majority, corrects it at most every 200 ms | Packing a revision into the leader hint's version: the previous release reads that as a term |
| Which nodes do maps omit? | The unreachable members of a shard that has a substitute | Those of every shard: each pause of a follower would flood the cluster, and hide replicas from hedged reads |
| When does a leader give up a read that it cannot confirm? | Once it has heard no majority for the silence timeout, and the read has waited 100 ms. It then refuses the map too, for clients that ignore the address in `MOVED` | Sooner: followers would still redirect back, and go-redis has only four sends |

The silence timeout is two heartbeat intervals (500 ms), and at least 400 ms, so that a loop lag of 300 ms does not change maps under `fast`.
A leader that only loses its inbound links still sends appends, so it reports a suspicion of itself, which its followers adopt.

## Result

4 shards x 5 nodes on one 32-core machine with a load average of about 200 from other work. A script that follows the map (300 ms timeout, a refresh every 250 ms
from a random node) read one key that four writers incremented. It is not a stock client. Longest gap between two answers, in ms; no answer was stale.

| Fault of the leader | 84f4b83 (1 run) | Now (3 runs) |
|---|---|---|
| Killed, down for 12 s | 10,036 | 236-255 |
| Paused for 12 s | 10,300 | 627-940 |
| Cut off from its peers for 12 s | 3,148 | 108-314 |
| Paused for 2 s | 2,007 | 626-1,567 |
| Killed and restarted | 400 | 169-196 |

The gaps after a pause are multiples of the script's timeout. Ten more pauses of 2 s gave a median of 628 ms and a worst gap of 941 ms. The cause of the 1,567 ms was not traced.

Moving the substitute to the leaders' CPUs was not measured separately.
