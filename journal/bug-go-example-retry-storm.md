# The go-redis example did not recover from a failover under load

**Found by** a model tester of the clients. At 1,500 debits and reads a second, over 96% of the reads still failed 24 s after the leader was killed.

**Cause.** Each of about 15,000 waiting debits retried by itself, and each refusal cost a connection. That saturated the process, and the resulting delays caused further attempts.

**Fix.** In the Go examples, at most 256 debits of a shard send attempts. The others wait in order.

**Tests.** `TestRetryingDebitsAreBoundedForEachShard`. In two runs of the tester's script, no call failed.

**Cost.** A store completes at most 256 debits of a shard in one round trip.
