# A gateway refused an `EVALSHA` near the request limit

**Found by** a model tester of the limits.

**Cause.** The gateway replaces the digest by the source, because a shard may not know a script that has run only on another. The longer request exceeded the limit.

**Fix.** It then forwards the digest, and the client gets the reply of the node. `TestEvalshaNearTheRequestLimitExecutesAsOnANode` shows it.

**Open** inside a transaction, which the gateway aborts: `gateway_refuses_large_evalsha`. With the digest, a shard that lacks the script would execute only the other commands.
A source of 64 KiB does not fit into the 32 KiB between the limits of a transaction and of a request. So a fix must store the script in the shard first, and make the transaction depend on that write's outcome and on the eviction of stored scripts. That was not built for a refusal that executes nothing.
