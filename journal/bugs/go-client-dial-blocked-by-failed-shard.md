# No client could start while the seeds' shard was down

Found by a model tester of the clients. All addresses belonged to a shard without a majority, and `Dial` failed although the other shard served.

**Cause.** A node that is cut off refuses the slot map, so that stock clients ask elsewhere.

**Fix.** That node still redirects the keys of other shards. The Go client and the examples follow such a redirect and fetch the map there, which also works with released servers.

**Test.** `TestDialSucceedsThroughAShardWithoutAMajority` and `TestStoreStartsFromASeedThatIsCutOff`. On real processes: the read of the healthy shard succeeds.

**Cost.** None of its own.
