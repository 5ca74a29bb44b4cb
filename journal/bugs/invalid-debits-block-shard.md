# Debits with an invalid argument blocked the other debits of their shard

Found by a model tester of the clients, in the redis-py and node-redis examples. While eight debits with a request ID of `None` or `undefined` were pending, a valid debit of the same shard ended with an unknown outcome.

**Cause.** The library encoded the arguments inside an attempt. Its error is no reply of a node, so the store retried it until the deadline, as in a failover.
The shard then counted as stalled, and four such debits filled its queue.

The examples had three related mistakes:

| Example | Mistake |
|---|---|
| redis-py | Routing called `key.encode()`, so `bytes` and `int` keys failed. They work with the example of a048044 |
| ioredis | A numeric key was routed and queued as slot 0 |
| ioredis | Any `Promise` as a request ID became `[object Promise]`, so a second debit got the first one's approval and charged nothing. An object without `toString` ended the process |

**Fix.** `get` and `debit` encode their arguments before routing and queueing. Python uses the `Encoder` of redis-py, and raises its `DataError`. Node rejects with a `TypeError` unless the key and the request ID are strings or Buffers.
The ioredis store first converts a value that has a text of its own, such as a number, as the library does. The Go examples take only strings and an `int64`.
A node answers an invalid amount, or an empty or oversized request ID, with `ERR`, which is not retried.

**Test.** `TestArgumentsAreEncodedBeforeRoutingAndRetries`. On real processes, the valid debit timed out after 1 s before the fix, and took at most 20 ms after it.

**Cost.** None was measured. The ioredis store no longer sends `null` or `undefined` as an empty key.
