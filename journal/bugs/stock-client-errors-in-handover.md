# Stock clients saw a closed connection in a handover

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

## A fix for rueidis that was undone

A refusal has to last only as long as the call that it hit. rueidis puts `ASKING` before all requests of a resend or before none, so a change in that shows the end of a call. So does its keep-alive `PING`.
Either ended the refusal, and a node that led again provoked the change with `ASK` to itself. That ended the `EOF`s, but made rueidis [reorder other calls](self-redirect-splits-rueidis-call.md) without an error.

| Load | Before | After |
|---|---|---|
| Single `INCR`s, 12 transfers | 16 `EOF`s, slowest call 874 ms | No error, 59 ms |
| Eight workers with calls of 1 to 20,000 `INCR`s, about 60 transfers in 25 s | 2 or 3 `EOF`s in each of four runs, slowest call 3.5 to 5.5 s | No error and no reordering in six runs of 8,000 calls, 0.2 to 0.9 s |

| Option, judged from the libraries' source | Verdict |
|---|---|
| `ASK` for every client | The Go client of a048044 does not follow it, and a pool resends on another connection |
| `ASK` to the node itself before every other refusal | It would also make the kind of reply independent of gaps in the input. But on such a redirect rueidis closes its old connection after 5 s, and uses it until its next map, which takes up to 8 s with 320 nodes. Each handover could then fail calls |

Its test also showed that a read of a refused key got `TRYAGAIN` in the few milliseconds of a handover without a leader. It is held unless the leader is silent (`TestReadOfARefusedKeyIsHeldDuringAHandover`).

`stock_calls_after_leadership_return` shows what is open for rueidis. 199cdc2 has both.

- `many_callers`: up to 73 calls of 400 callers got `EOF` in 23 transfers. While the leadership alternates several times a second, calls hardly complete: one waited for all 40 s of such transfers.
- Above 224 nodes, rueidis can use a replaced connection after it has closed it. Calls failed with `client is closing` in three of five runs, as on 199cdc2.

A [later fix](rueidis-redirected-to-first-node.md) turned those waits into `TRYAGAIN`, and narrowed the second issue.

## Why no reply helps node-redis

`Disconnects client` comes from node-redis 6.4, also against a048044. When a map no longer lists a node as a master, `#discover` destroys that node's client and rejects its unanswered commands.
The application can issue a command after the node has sent that map and before the library handles it. No node has received that command, so none can answer it in time, and the library reaches the new leader only through such a map.
What is left is a map that lists the former leader as a second master. It was not tried, because it is false, and node-redis sends keyless commands to all masters.

A long pipeline of go-redis on a slow link can still be closed: go-redis has four attempts, too few for an additional `ASK` on each node.

The expected failure `stock_client_errors_in_handover` in test/knownissues shows what remains.
