# The archive claimed writes that a shard had lost

A model tester of the archive lost a shard while the archiver was stopped, and restored it from the archive. `export` of a time after the lost debit then succeeded without it.

The restored feed ended exactly at the archiver's cursor, and its new history began only with the next write, so the chain continued.

A raw feed read returns the key of the shard's epoch, and a chain ends when that changes. An early stamp alone would miss a shard that was restored without any record.
A page whose records belong to two histories also ends the chain.

Tests: `TestNewEpochWithAnUnchangedFeedIsAGap`, `TestPageWithTwoHistoriesIsRefused`.
Cost: Nodes of 0.4.0 report no epoch, and a gap that its archiver has hidden stays hidden.
