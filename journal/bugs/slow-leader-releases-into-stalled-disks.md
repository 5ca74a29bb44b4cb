# A failed campaign stopped the reads of followers

**Found by** a model tester of elections and outages. Three disks stalled while a slow leader's release was in flight, and no node answered a read.

**Cause.** A node acknowledged no commit while its current term was not durable. The failed campaign raised the term of the stalled nodes, so the last commit was never confirmed.

**Fix.** Only the term in which the entry was committed must be durable, because no leader of that or a later term overwrites the entry. Queries carry that term.
The entry's own term would be unsafe: a later leader may have committed it, and one in between could still replace it.

**Tests.** `TestFollowersAnswerReadsAfterHandoverIntoStalledDisks`. On real processes the longest gap in reads was 0.1 s of 60 s.

**Cost.** Peer protocol 4. With an older peer, its current term applies. The lease is still lost, since a release cannot be taken back.
