# A write by 0.4.0 erases the newer fields of the configuration document

**Found by** a model tester of upgrades. After one `drain` with the old binary, a consumer skipped the feed of a retired shard without an error.

**Cause.** A writer decodes the document, skips unknown fields, and stores the result.

**Fix.** The leader of the group copies those fields back, which no current writer removes. `RemovedNodes`, a hint for the choice of ports, can still be lost.

**Test.** `TestGroupKeepsTheFieldsThatAnEarlierReleaseDrops`.
