# The examples failed or stalled when started during an outage

Found by a model tester of the clients. rueidis failed if a seed was cut off, and the first go-redis read took 4 s with two seeds paused.

**Cause.** The libraries ask one address at a time, or give up at the first refusal.

**Fix.** The first slot map is fetched like a read, from another address every 200 ms. See [example-routing.md](../example-routing.md).

**Test.** `TestStoreStartsFromASeedThatIsCutOff` and `TestStoreStartsBesideFailedSeeds`. On real processes: all 40 starts read within 2 s.

**Cost.** None of its own.
