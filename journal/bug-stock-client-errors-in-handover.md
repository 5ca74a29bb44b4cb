# Stock clients saw a closed connection in a handover

**Fixed for rueidis, open for node-redis. Found by** model testers of the fix of the write order. The cluster clients of five libraries, with 16 workers each, sent single `INCR`s for 30 s while the leadership alternated between two nodes.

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

## The fix for rueidis

A refusal has to last only as long as the call that it hit. rueidis writes a call contiguously and resends after reading all its replies. It puts `ASKING` before all requests of a resend or before none,
so a change in that shows the end of a call, whatever the delays. So does its keep-alive, an input that holds only `PING`. Either ends the refusal (`session/call_boundary.go`).
A node that leads again provokes the change with `ASK` to itself. It closes the connection only if `ASK` is ignored for 7 s, or a refused pipeline does not end for 3 s.

| Load | Before | After |
|---|---|---|
| Single `INCR`s, 12 transfers | 16 `EOF`s, slowest call 874 ms | No error, 59 ms |
| Eight workers with calls of 1 to 20,000 `INCR`s, about 60 transfers in 25 s | 2 or 3 `EOF`s in each of four runs, slowest call 3.5 to 5.5 s | No error and no reordering in six runs of 8,000 calls, 0.2 to 0.9 s |

| Option, judged from the libraries' source | Verdict |
|---|---|
| `ASK` for every client | The Go client of a048044 does not follow it, and a pool resends on another connection |
| `ASK` to the node itself before every other refusal | It would also make the kind of reply independent of gaps in the input. But on such a redirect rueidis closes its old connection after 5 s, and uses it until its next map, which takes up to 8 s with 320 nodes. Each handover could then fail calls |

That last effect remains, as with `MOVED` before, in clusters of over 224 nodes when a node that has refused a write becomes the leader before a keep-alive. It was [reproduced later](bug-self-redirect-splits-rueidis-call.md).

The new test also showed that a read of a refused key got `TRYAGAIN` in the few milliseconds of a handover without a leader. It is held unless the leader is silent.

**Tests.** `TestRefusalEndsOnlyAtACallBoundary`, `TestKeepAliveEndsTheRefusalOfRueidis`, `TestReadOfARefusedKeyIsHeldDuringAHandover`, and `TestLeadershipTransferFailsNoRueidisRequest` with eight transfers for each shard.

**Cost.** A node depends on the name and behaviour of a library. A single-node client of rueidis can get `ASK`.

## Why no reply helps node-redis

`Disconnects client` comes from node-redis 6.4, also against a048044. When a map no longer lists a node as a master, `#discover` destroys that node's client and rejects its unanswered commands.
The application can issue a command after the node has sent that map and before the library handles it. No node has received that command, so none can answer it in time, and the library reaches the new leader only through such a map.
What is left is a map that lists the former leader as a second master. It was not tried, because it is false, and node-redis sends keyless commands to all masters.

A long pipeline of go-redis on a slow link can still be closed: go-redis has four attempts, too few for an additional `ASK` on each node.
