# A later write overtook a refused one

**Found by** a model tester of the limits. A go-redis pipeline of 100,000 `SET`s over a slow link reported no error during a transfer away and back, and left old values in every key.
Two `SET`s on a plain connection got `[MOVED, OK]`.

**Cause.** A refusal covered later writes for 0 to 500 ms. No duration is enough: a write that was sent before the client read the refusal looks like one sent afterwards.

**Fix.** A connection executes no write after a refused one (`session/refusal.go`), and the node closes it at a gap in its input. The Go client replaces the connection by itself.

| Option | Result |
|---|---|
| End the refusal when the first refused command arrives again | Rejected: `INCR n; SET k 1; INCR n; SET k 2` ends it inside one pipeline |
| Close after 10 ms without input | go-redis still lost the order. After a close inside a pipeline it resends the redirected and the unanswered writes concurrently. A large or incomplete input therefore delays the close by 250 ms |
| Repeat the first `MOVED` target for ever | Single writes of go-redis used up their three redirects. Only the writes of one pipeline share a target |
| Close every refused connection on becoming the leader | It raced with ioredis's resending, and rueidis got `EOF` in 21 calls. It remains for connections that never pipelined, because each one in a pool costs a redirect |
| Answer with `MOVED` to the node itself, together with the close | Chosen. go-redis and ioredis reconnect on that reply, and rueidis unless another node redirected the single command there |

**Tests.** `session/refusal_test.go`, `TestRedirectedWriterIsClosedWhenTheLeadershipReturns` and `TestRefusedWriteIsResentOnANewConnection`. The simulator's order check has no time limit.

**Real processes.** The three variants of the tester's script pass, go-redis with 68 transfers. Other clients ran for 35 s with default settings, alternating single writes with pipelines of 5,000 (rueidis: 20,000).
The Go client of a048044 sent single writes. All of them resumed after every handover and after a failover.

| Client | Calls out of order, with pairs of transfers 0 to 0.5 s apart | On a048044, one run | Transfers 5 s apart | Two failovers |
|---|---|---|---|---|
| rueidis | 0 of 624 | 0 of 363 | 0 | 0 |
| redis-py | 0 of 80 | 0 of 17 | 0 | 0 |
| node-redis | **9 of 1,077** | 3 of 255 | 0 | 0 |
| ioredis | 0 of 1,046; 5 more failed with too many redirects | 0 of 766 | 0 | **1** |

**What remains.** ioredis and node-redis resend each command separately, on whichever connection they have at that moment, and a node knows no order between connections ([the partial fix and the proof](node-client-reorders-pipeline.md)).
Which error a write gets, and when its connection closes, depend on gaps in the input, so a client that stalls inside a pipeline can still resend its parts concurrently.
`MOVED` for a key of another shard is outside the rule, because this node never executes that key.

**Cost.** A reconnect after each refused write. A write in transit at the close has an unknown outcome, although it was not executed. A pipelining client that returns to a node within 2 s of a redirect waits 0.6 to 1.5 s,
and 3 s if its input never pauses. A program that retries on the same plain connection must reconnect.
