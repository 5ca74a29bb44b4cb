# The examples did not recover from a failover under load

**Partly fixed. Found by** model testers of the clients. At 1,500 debits and reads a second, over 96% of the go-redis example's reads still failed 24 s after the leader was killed.
The Node examples failed likewise at 3,000, and the redis-py example at 400 with a thread for each payment.

**Cause.** Each waiting debit retried by itself, and each refusal cost a connection. That saturated the process, and the resulting delays caused further attempts.

**Fix.** At most 256 debits of a shard send attempts, or 64 in Python. Once a shard has answered none for 200 ms, further ones wait while four are active. A stalled shard gets the newest waiter,
because the oldest may all expire before a reply shows its recovery.

**Tests.** `TestDebitsOfAStalledShardWaitInTheStore` and `TestRetryingDebitsAreBoundedForEachShard`, and the tester's script for Node, in which no call fails.

**Cost.** A store completes at most 256 debits of a shard in one round trip. If commits take over 200 ms, a debit can wait for an earlier one.

## What remains

At 400 payments a second, which take about half of its one CPU, the redis-py example now fails no read before the election, but does while the backlog drains: 3,491 instead of 7,684, in one run each. It then recovers.

The go-redis example still collapses with 39 shards and 3,000 debits and reads a second, on three CPUs of a busy host that it shares with the nodes (`go_redis_example_stays_overloaded` in test/knownissues).
In most runs it did so before the fault, as did the previous code in its one run. go-redis needs a socket for each pending attempt, and closes it at the call's deadline. In a profile, new connections took 27% of the CPU time. Nothing bounds hedged reads.

| Option | Result |
|---|---|
| Send debits only to the node that has just answered one | Still collapsed. The next two rows include it |
| `MaxConcurrentDials: 1` | Collapsed in both runs |
| `MaxConcurrentDials: 2` and `PoolSize: 8` | No call failed in one run. Not kept yet: it limits a node to eight calls in a round trip |
| A budget for hedged reads, as in the Go client | Not tried |
