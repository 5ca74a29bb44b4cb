# The ioredis example could not start before its cluster

Found by a model tester of the client fixes. An application that started while all nodes were down for 12 s exited. With the example of a048044 it connected later.

**Cause.** The store that both Node examples share awaited the first slot map for 10 s. Only the node-redis example of a048044 did that.

**Fix.** The ioredis `createStore` returns at once, and calls wait for the map within their own deadlines.

**Test.** `TestIoredisStoreIsCreatedBeforeItsClusterAnswers`. On real processes, the application reads once the nodes are up. No cost.
