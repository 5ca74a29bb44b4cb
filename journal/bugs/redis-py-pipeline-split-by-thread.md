# A handover reorders a pipeline of a shared redis-py client

**Open. Found by** a model tester of the clients. Eight threads shared one `RedisCluster` 7.4.0, and each set its own key to 0, 1, ... 499 in one pipeline. After a transfer, all replies were `OK`, and the key held 49. a048044 has the same bug.

**Cause.** `PipelineStrategy._send_cluster_commands` reads the shared slot map once for each command, and another thread can change it in between. The first part goes to the former leader, and the rest to the new one,
which executes it. The library then resends the first part.

**Test.** `redis_py_pipeline_split_by_thread` in test/knownissues forces that thread switch between two commands. It passes if each thread has its own client. The example uses neither `RedisCluster` nor pipelines.

## What was tried

Nodes applied [the rule for node-redis](node-client-reorders-pipeline.md) to redis-py: only the first of several requests for a key gets `MOVED`. The known issue's test still failed with each error below, and so did the tester's script.

| Error of the later requests | The library's reaction | The tester's script |
|---|---|---|
| `TRYAGAIN` | Resends them | 187 instead of 499 after 3 transfers |
| `CLUSTERDOWN` | Resends the whole pipeline, including its executed part | 0 after 3 transfers |
| `ERR` | Raises it | 0 after 5 transfers |

The value 0 means that the first part was a single command. With `ERR`, a program with one thread, whose pipelines are all correct today, also got an error for 1,719 of 3,126 pipelines in 12 transfers; the rule redirects a key only once on each connection.
For a pipeline of two commands, the rule fails exactly the harmless cases. It was not kept.

## Why no node can fix it

Node A has handed over to B.

- Run 1: a pipeline is split after its first command. `SET k 1` goes to A, and `SET k 2` to B. After both replies, the client resends the first to B.
- Run 2: two independent threads of that client send `SET k 1` to A and `SET k 2` to B, on the same pooled connections. The first follows its redirect after the second has returned.

The library marks no pipeline, so both nodes receive the same bytes at the same times. In run 2, B must execute both writes in the order of their arrival. Run 1 therefore ends with 1 too.
