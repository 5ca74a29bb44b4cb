# After a failover, the asyncio client of redis-py omits a shard from scans

**Open. Found by** a model tester of the clients. After a leader was killed, `scan_iter` of `redis.asyncio.RedisCluster` 7.4.0 returned 64 of 100 keys without an error. With one shard, every call raised `IndexError`.

**Cause.** `NodesManager.set_nodes` keeps the role that a node had in the first slot map that listed it. The new leader stays a replica, and the map omits the dead one, so the shard has no primary to scan.

**Test.** `redis_py_asyncio_keeps_old_roles` in test/knownissues. It passes with a new client for each scan.

## What was tried

| `CLUSTER SLOTS` lists | Three shards | Why it was not kept |
|---|---|---|
| The dead leader too | Every call raises `ConnectionError`, as against a048044 | Each refresh sends `COMMAND` to the first primary, which is dead, so `GET` stops on all shards |
| Only the leaders | 100 keys | The library replaces its seeds by the map's nodes. When all leaders were killed, even the synchronous client, which recovers today, found no node. So did the asyncio client with one shard |

Both clients send the same library name, so a node cannot apply a rule to one of them alone.
