# A transaction ran without the script that `SCRIPT EXISTS` had reported

**Found by** a model tester of the clients, by reading. A pipeline of redis-py loads only the scripts for which that command returns 0.

**Symptom.** On processes, a node ran an `EVAL`, and `SCRIPT EXISTS` through a gateway returned 1. After a transfer of the leadership, a transaction on the same connection got `NOSCRIPT` for its `EVALSHA`, and executed its `INCR`.

**Cause.** The leader answered from its cache, which neither the gateway nor the next leader has.

**Fix.** A node answers a gateway only from the replicated scripts. The gateway still adds those whose source it can send itself. A direct client gets the cache too, because its connection reaches no other node.

**Test.** `TestScriptExistsForAGatewayOnlyIfTheShardStoresIt`. The run on processes now executes both commands.
