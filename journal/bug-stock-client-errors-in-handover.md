# rueidis gets `EOF` when the leadership returns within seconds

**Open. Found by** model testers of the fix of the write order. The cluster clients of five libraries, with 16 workers each, sent single `INCR`s for 30 s while the leadership alternated between two nodes.

| Client | Transfers 0.5 to 4 s apart | The same on a048044 | 5.5 s apart |
|---|---|---|---|
| go-redis, redis-py | No error | No error | No error |
| ioredis | No error, delays up to 1.3 s | No error, 0.13 s | No error, 0.14 s |
| rueidis | 0 to 16 `EOF`s, delays up to 1.4 s | No error, 0.13 s | No error, 0.13 s |
| node-redis | 9 to 10 calls fail with `Disconnects client` | 18 | 11 |

**Cause.** A connection executes no write after a redirected one, so the node closes it. rueidis can miss that close until its next request, and resends no write after `EOF`. No such write was executed.

| Attempt | Result |
|---|---|
| Close only at the client's `PING`, or after 2.25 s without input | 16 `EOF`s, because more connections last until the leadership returns |
| Close at the `PING` as well as after 2 s | 33 `EOF`s in eight clients, against 37 |
| Recognize rueidis by `CLIENT SETINFO`, and leave the close to it | Delays of 5 s. A single command reconnects only if `MOVED` names the node that it tried first |

The rule stays, because the bug that it fixes is worse. With a transfer about every second over 10 Mbit/s, a048044 silently reordered 25 of 146 go-redis pipelines and failed 16. With the rule, none of 97 was reordered and 41 failed.
