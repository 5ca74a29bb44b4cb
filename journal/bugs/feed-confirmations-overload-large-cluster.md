# `FEEDS` replied `TRYAGAIN` in a large cluster after a slot move

**Found by** a model checker of the feed. After a move, 90 nodes that each served 10 `FEEDS` a second refused 6% on 4 busy CPUs.

**Cause.** A node [confirms its list of shards](outdated-node-ends-feed.md) with the configuration group, whose admin ports admit 64 connections. After a refusal, or after 100 ms, it queried every node of the cluster instead.
That load delayed the group, so the other nodes did the same, and the rounds timed out.

**Fix.** A node repeats a request that the group has refused with HTTP status 503. It queries all nodes after another failure, or after 5 ms for each node, between 100 and 400 ms.

Refusals and answers of 90 nodes on 4 CPUs, each with one caller, in two runs:

| Variant | 100 ms between calls, for 10 s | 10 ms between calls, for 6 s |
|---|---|---|
| Before | 2 and 7; 8,534 and 8,612 | 64 and 50; 2,697 and 3,145 |
| Only the repeat | None; 8,650 and 8,575 | 17 and 18; 3,935 and 4,432 |
| Both | None; 8,663 and 8,737 | None; 11,572 and 12,122 |

**Cost.** While the group is silent, `FEEDS` takes up to 300 ms longer in a cluster of over 20 nodes, and the shards have that much less of the round's 900 ms. A group that stays slower than the delay still makes every round query all nodes. TLS was not measured.

**Test.** `TestBusyGroupConfirmsTheFeedsWithoutAQueryOfEveryNode`.
