# `SCRIPT LOAD` succeeded without storing the script on a shard that had just been added

**Found by** a model tester of slot moves.

**Cause.** An idle gateway sent it to the shards of its outdated slot map.

**Fix.** Every command for all shards is followed by `DBSIZE`, whose replies state the served slots, and is repeated unless they cover each once. Checking first was rejected, because later requests of the connection could then overtake it.

**Test.** `TestScriptLoadAtAnIdleGatewayReachesAnAddedShard`.
