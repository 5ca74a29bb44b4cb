# One transaction of `HSCAN` stops a shard for over 20 s

**Found by** a model tester of limits, with 1,000 commands whose pattern almost matched at every offset.

**Cause.** Each command could take 20 ms, and reported only the size of the hash as its cost.

**Fix.** `HSCAN` reports its matching steps. A transaction that only reads is refused at its limit, and in another the later reads fail. An upper bound of that cost ends the pipelining of the writes behind such a read.
`INCRBYFLOAT` no longer formats all digits of a sum that rounds to 0.

**Test.** `TestPatternMatchingCountsTowardTheCostOfATransaction`.
