# A replaced gateway abandoned a request that it still held

**Found by** a model that compared the manual's promises. With `--retry-timeout 50s`, a gateway was replaced while a debit waited for a majority. Its client saw a lost connection after 33 s, although the shard returned after 36 s.

**Cause.** The old process exited after a constant 29 s, which covers only the default retry timeout. An `election_timeout` above 10 s raises that timeout too.

**Fix.** The limit is the retry timeout plus 9 s, and at least the former 29 s, because a pipeline can outlast a short retry timeout. The same run then approved the debit after 36 s.

**Test.** `TestReplacedGatewayOutlastsEveryRequestThatItHolds`.
