# A hint from a cluster without an origin suspended the next init

**Found by** a model, while checking that stored epochs cannot stop a healthy shard.

**Symptom.** A cluster of 84f4b83 that had been restored was emptied one shard at a time, and initialized again. The shard that had been restored served nothing.

**Cause.** An empty node has origin 0, so it accepted the hints of that cluster, and kept them after `init`. Their epoch then [suspended the shard](whole-shard-reverts-after-restore.md).

**Fix.** An empty node without an origin ignores all leader hints, as it does in a cluster that has one. Its peers repeat them until it echoes them.

**Test.** `TestEmptyNodeCarriesNoLeaderEpochIntoTheNextInit`. On real processes, the new cluster serves.

**Cost.** In a cluster without an origin, an empty node's redirects can take one more hop until it follows a leader.
