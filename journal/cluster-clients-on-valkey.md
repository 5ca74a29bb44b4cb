# The wrong answers of cluster clients, on Valkey

**Problem.** The known issues blame 16 wrong answers on client libraries. That holds only if the libraries give them with other servers too, and no comparison was recorded here.

**Method.** [compare_with_valkey.py](../test/knownissues/testdata/compare_with_valkey.py) runs an expected failure against Valkey 9.1.0 on loopback, with three nodes a shard. A transfer becomes `CLUSTER FAILOVER`, and `DEBIT` a function.
Each check ran once, with its usual number of trials, on a busy host. The last two rows used variants that were not kept.

| Check | On Valkey |
|---|---|
| `node_client_reorders_pipeline` | ioredis and node-redis each reordered a batch within 9 failovers |
| `redis_py_pipeline_split_by_thread` | The first of two `SET`s won |
| `go_redis_full_duplex_reorders` | The second batch was reordered |
| `replica_read_overtakes_pipelined_write` | Of 200 pipelines, 45 of redis-py and 159 of rueidis missed their write |
| `stalled_pipeline_reordered` | With both libraries, 1,000 of 1,000 reads preceded their deletion |
| `rueidis_redirected_to_first_node` | 16,246 increments were reordered in the second trial |
| `rueidis_splits_retried_call` | A call was reordered in the third trial |
| `unnamed_redis_py_swaps_replies` | **No wrong reply** in three failovers without a name, or in three with another name. A variant that was not kept got one in its first trial, from the `TRYAGAIN` of an `MGET` in a migrating slot, and none in three without the migration. [Partly fixed](bugs/redis-py-threads-swap-replies.md#without-the-name) |
| `redis_py_asyncio_resends_writes` | 74 calls of `INCR` gave 75 |
| `redis_py_asyncio_repeats_answered_commands` | 1 of 5,734 acknowledged keys was deleted again |
| `redis_py_asyncio_shifts_pipeline_replies` | With a blocked event loop, 3 of 1,200 pipelines approved the empty card. A paused primary caused none |
| `cluster_client_bypasses_transaction` | 16 of 30 increments ran outside their transaction |
| `redis_py_asyncio_keeps_old_roles` | `scan_iter` found 64 of 100 keys |
| `redis_py_dbsize_counts_shard_twice` | 200 instead of 100 |
| `ioredis_lists_wrong_masters` | 50 of 100 keys after a restart, and 150 after a redirect |
| `stock_scan_misses_moved_keys`, with `CLUSTER MIGRATESLOTS` | 50 of 100 keys |
| `ioredis_queue_outlasts_request_id`, with a script that keeps the ID in a key with a TTL | The card was charged twice |

**A wrong guess.** The shifted replies at first seemed to be ours: Valkey had none in 2,286 pipelines. It had answered before the program blocked. They appeared once it synced each write too, with `appendfsync always`.
Only that check and the renamed redis-py ran with this setting.
