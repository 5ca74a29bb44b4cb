# The transactions of redis-py stay on a dead leader

**Status.** Open, in the library.

**Found by** a model checker of the clients, which killed the leader under a loop of `RedisCluster.transaction`. Every call failed with `ConnectionError` for the 40 s that the node was down, with 0.4.0 too.

**Cause.** A transaction of redis-py 7.4.0 reloads the slot map after `reinitialize_steps` errors, 5 by default. It counts them in the pipeline, which each call creates anew. The client contacts no running node, so no reply can redirect it.

With `reinitialize_steps=1`, the loop resumed in about a second.

**Test.** The expected failure `redis_py_watch_stays_on_dead_leader`. Valkey 9.1.0 has the same fault: in one run each, no transaction executed within 30 s of the failover on either server, and the first did with `reinitialize_steps=1`.
