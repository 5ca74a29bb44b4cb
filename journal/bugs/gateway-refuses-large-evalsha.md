# A gateway refused an `EVALSHA` near the request limit

**Found by** a model tester of the limits.

**Cause.** The gateway replaces the digest by the source, because a shard may not know a script that has run only on another. The longer request exceeded the limit.

**Fix.** It then forwards the digest, and the client gets the reply of the node. `TestEvalshaNearTheRequestLimitExecutesAsOnANode` shows it.

**Open** inside a transaction, which the gateway aborts: `gateway_refuses_large_evalsha`. With the digest, a shard that lacks the script would execute only the other commands.
