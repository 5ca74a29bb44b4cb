# In handovers, the shared asyncio client of redis-py hangs

**Open. Found** while reproducing [a lead](../stock-client-resends.md) of a model tester of the clients. Two of 13 runs in which tasks shared a `redis.asyncio.RedisCluster` 7.4.0 did not end.

**Cause.** It is in asyncio of Python 3.12.15, and redis-py triggers it. The nodes were not changed.

1. One task closes a connection, as the library does with all of them at every fifth `MOVED`. Another task then calls `writelines` on it.
2. `writelines` registers the descriptor for writing although the transport is closing. The socket closes, so epoll drops the descriptor, but Python's selector keeps its entry.
3. A new socket gets the same descriptor. The selector finds the entry and does not register it with epoll, so `sock_connect` never returns, although the connection is established.
   If that task is refreshing the slot map, it holds the lock that all other calls wait for.

In a trace of the selector, all 35 hung sockets had that history. It needs no node: on any listening socket, `close`, `writelines` and a second `open_connection` hang, and they connect without the `writelines`.

**Test.** `redis_py_asyncio_hangs_in_handover` in test/knownissues. On 2 CPUs, it failed in 10 of 10 runs, and in 2 of 2 with nodes of a048044.
It passed in 2 of 2 runs without transfers, and in 2 of 2 with the variant `connect_timeout`.

## What was tried

In each run, 16 to 48 tasks shared a client and sent `INCR` for 20 s, while the leadership of three nodes was transferred with pauses of 0.4 s. A task counts as hung if it had not ended 8 s later.

| Client | Runs with a hung task |
|---|---|
| Default options | 21 of 21 |
| Default options, with nodes of a048044 | 3 of 3 |
| `writelines` patched to ignore a closed transport | 0 of 4 |
| `socket_connect_timeout=2` | 0 of 6 |

Other versions of Python, and a killed leader, were not tested.
