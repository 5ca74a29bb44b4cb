# Three leads with stock libraries

A model tester of the clients reported them. Each was reproduced on 87df253 with three nodes. The nodes were not changed, and [the manual](../docs/clients.md#redis-libraries) describes each.

| Lead | Result | Cause |
|---|---|---|
| A redis-py 7.4.0 pipeline has wrong counters after the leader is killed | In one of two runs, four pipelines of `INCR` returned ascending values that were too high. All 19,576 pipelines of `FCALL credit` were exact | That fits a resend after a lost reply. The resend itself was not traced |
| Its asyncio client repeats an `INCR` in a handover | 57 calls in 121 transfers if tasks share the client, and none in 23 with a client each. All 46,873 calls of `FCALL credit` were exact | At every fifth `MOVED`, the library closes all connections, also those that await a reply, and resends. A trace counted 65 such closes |
| node-redis 4 and 5 hang after the leader is killed | No call completed in the remaining 55 s, in both runs | They fetch a slot map only after `MOVED` or `ASK`, which a dead node cannot send |

A resent `INCR` has the same bytes as a new one, so a node must execute it. Only a request ID tells them apart.

In handovers, the shared asyncio client [can also hang](bugs/redis-py-asyncio-hangs-in-handover.md).
