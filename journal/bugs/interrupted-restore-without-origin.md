# An interrupted restore into a cluster without an origin ID cannot be repeated

**Found by** a model tester of restore. Nothing is lost, and the restore succeeds on empty directories.

**Cause.** The nodes that the first run fenced have an origin ID and the others have none, so the repetition takes some for foreign. With a fenced minority, this came with the refusal of keyless foreign directories.

**Fix.** A restore of all shards keeps an origin if every node that has one has the same, and was fenced by a restore that never sent data. Any other foreign directory is still refused.

**Tests.** `TestRepeatedRestoreKeepsTheOriginOfItsFences`. The tester's script passes with one and with three of six nodes fenced.

**Cost.** None.
