# An edited `replica_count` is accepted after a `drain`

**Found by** a model tester of maintenance. The node starts, where the manual promises a refusal. No effect on data was seen.

**Cause.** The value is not stored, and is compared only with shards whose layout never changed.

**Fix.** Open, and not attempted. It needs the value among the stored settings.

**Tests.** An expected failure in `test/knownissues`.

**Cost.** None.
