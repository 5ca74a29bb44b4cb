# A `restart` waits forever for a shard that is retired meanwhile

**Found by** a model tester of slot moves.

**Cause.** An executor keeps the shards of the document with which it was called.

**Fix.** The reconciler calls every other executor again after a retirement.

**Test.** `TestRestartSkipsAShardThatIsRetiredMeanwhile`.
