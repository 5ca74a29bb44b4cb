# An import called a key with another expiry equal

**Found by** a model's review of the import: a key that should expire and never does counted as equal.

**Cause.** The comparison read no TTL.

**Fix.** It also sends `PTTL`, one more read for each row. A key is different if only one side expires, or if it expires over a minute before an absolute time of the source.
Lateness has no bound, because the log's clock stops without a leader. A relative TTL in a file counts from the start of whichever import created the key, so only its presence is compared.

**Cost.** Together with the [second write of the state file](import-recreates-deleted-keys.md), 500,000 rows took 3.9 to 4.3 s instead of 3.1 to 3.4 s (three runs each; 2 shards and the importer on 3 vCPUs).

**Test.** `TestExpiryIsCompared`.
