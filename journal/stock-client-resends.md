# Three leads with stock libraries

A model tester of the clients reported them. Each was reproduced on 87df253 with three nodes. The nodes were not changed, and [the manual](../docs/clients.md#redis-libraries) describes each.

| Lead | Result | Cause |
|---|---|---|
| A redis-py 7.4.0 pipeline has wrong counters after the leader is killed | In one of two runs, four pipelines of `INCR` returned ascending values that were too high. All 19,576 pipelines of `FCALL credit` were exact | That fits a resend after a lost reply. The resend itself was not traced |
| Its asyncio client repeats an `INCR` in a handover | 57 calls in 121 transfers if tasks share the client, and none in 23 with a client each. All 46,873 calls of `FCALL credit` were exact | At every fifth `MOVED`, the library closes all connections, also those that await a reply, and resends. A trace counted 65 such closes |
| node-redis 4 and 5 hang after the leader is killed | No call completed in the remaining 55 s, in both runs | They fetch a slot map only after `MOVED` or `ASK`, which a dead node cannot send |

A resent `INCR` has the same bytes as a new one, so a node must execute it. Only a request ID tells them apart.

## The shared asyncio client hangs

Two of 13 runs of the shared asyncio client did not end. The cause is in asyncio of Python 3.12.15, and redis-py triggers it. The nodes were not changed.

1. One task closes a connection, as the library does with all of them at every fifth `MOVED`. Another task then calls `writelines` on it.
2. `writelines` registers the descriptor for writing although the transport is closing. The socket closes, so epoll drops the descriptor, but Python's selector keeps its entry.
3. A new socket gets the same descriptor. The selector finds the entry and does not register it with epoll, so `sock_connect` never returns, although the connection is established.
   If that task is refreshing the slot map, it holds the lock that all other calls wait for.

In a trace of the selector, all 35 hung sockets had that history. It needs no node: on any listening socket, `close`, `writelines` and a second `open_connection` hang, and they connect without the `writelines`.

In each run, 16 to 48 tasks shared a client and sent `INCR` for 20 s, while the leadership of three nodes was transferred with pauses of 0.4 s. A task counts as hung if it had not ended 8 s later.

| Client | Runs with a hung task |
|---|---|
| Default options | 21 of 21 |
| Default options, with nodes of a048044 | 3 of 3 |
| `writelines` patched to ignore a closed transport | 0 of 4 |
| `socket_connect_timeout=2` | 0 of 6 |

Other versions of Python, and a killed leader, were not tested.
