# A node on slow links held back an election

**Found by** a model tester of elections and outages. A former leader with the longest log and 6 s of link delay kept four healthy nodes waiting for 30 s.

**Cause.** Answers to probes were dated by their arrival, so a stream of old answers kept the node first among the contenders.

**Fix.** An answer echoes the send time of its probe. A node whose majority takes more than E/5 ([now E/6](slow-minority-delays-resumption.md)) states a lower precedence, and follows every faster node whatever its log.
Ignoring late answers was rejected, because a shard that is slow everywhere must still elect.

**Tests.** `TestContenderOnSlowLinksDelaysNoElection`. On real processes, reads resumed after 0.2 s.

**Cost.** None. Both values use existing fields, and older builds keep the old order.
