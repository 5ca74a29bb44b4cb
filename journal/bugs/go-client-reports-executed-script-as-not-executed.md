# The Go client returns `ErrNotExecuted` for a script whose writes are committed

**Found by** a model tester of the clients, with a script that debited one key and returned the error of `redis.pcall` for another.

**Cause.** A script that returns an error keeps its writes, as in Valkey. The client took every error reply to a first attempt for a refusal.

**Fix.** An error reply to `EVAL` or `EVALSHA` has an unknown outcome, unless the script has raised it or no script can return it. `NOSCRIPT`, `OOM` and the refusals during an upgrade are now among those codes. The first fix lacked the last two, so an import retried hashes on a full shard, and `TestPaymentsBeginOnceEveryMachineIsUpgraded` failed.
The text does not tell the node's other refusals, such as `NOPERM`, from a returned error, so they are reported as unknown too.

A script could also forge those codes with a line end in place of the space, so they are compared after the encoding.

**Tests.** `TestErrorThatAScriptMayHaveReturnedHasAnUnknownOutcome`, `TestLineEndsHideNoReservedCode`.
