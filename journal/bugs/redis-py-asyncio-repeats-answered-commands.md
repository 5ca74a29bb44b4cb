# An asyncio pipeline of redis-py repeats answered commands

**Open. Found by** a model tester of the clients. `DEL k; SET k 100; GET other` returned `[1, True, '1']` while the leader of the shard of `other` crashed, and `k` did not exist afterwards. a048044 fails too.

**Cause.** `redis.asyncio.RedisCluster` 7.4.0 retries a pipeline after a connection error, a timeout or `CLUSTERDOWN` of any command. `PipelineStrategy._execute` then selects every command whose result is an exception or false in Python.
So it repeats a command that was answered with 0 or nil, but not the writes behind it. A debit is safe, because its reply is a list and it has a request ID.

**Test.** `redis_py_asyncio_repeats_answered_commands` in test/knownissues. The synchronous client passes. The redis-py example uses neither asyncio nor pipelines.

## Why no node can prevent it

- The trigger is a reset or refused connection of a crashed node, which no node sends. Replacing `CLUSTERDOWN` would remove only one trigger, and would keep the client on a node that is cut off.
- The healthy shard gets `DEL k; SET k 100`, and later `DEL k` on a new connection. A program that deletes the key on purpose after a reconnect sends the same bytes, and that `DEL` must execute.
- The library would not repeat a reply that is true in Python, but 0 and nil are the documented results, and programs branch on them.
