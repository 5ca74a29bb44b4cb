# The Node examples charged twice if the caller reused a Buffer

**Found by** a model tester of the [argument encoding](invalid-debits-block-shard.md), with ioredis and node-redis. The application awaited each debit, and refilled one Buffer for the next request ID.
While the opening of one connection stalled for 4 s, a debit of 10 reported 90, and its card ended at 80.

**Cause.** The store kept the caller's Buffer. The debit completed on a second connection, and its first attempt then sent the old key with the next request ID.
The ioredis store also accepted a function as a request ID and sent its source text, so a second debit got the first one's approval.

**Fix.** The stores copy a Buffer when the call begins, as the redis-py example does, and refuse a function.

**Test.** `TestArgumentsAreEncodedBeforeRoutingAndRetries` overwrites the Buffers right after each call.

**Cost.** One copy of each Buffer argument.
