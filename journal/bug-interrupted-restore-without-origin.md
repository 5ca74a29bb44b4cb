# An interrupted restore into a cluster without an origin ID cannot be repeated

**Found by** a model tester of restore. Nothing is lost, and the restore succeeds on empty directories.

**Cause.** The nodes that the first run fenced have an origin ID and the others have none, so the repetition takes some for foreign. With a fenced minority, this came with the refusal of keyless foreign directories.

**Fix.** Open, and not attempted. That refusal stays, because it keeps a restore from stopping a healthy shard.

**Tests.** An expected failure in `test/knownissues`.

**Cost.** None.
