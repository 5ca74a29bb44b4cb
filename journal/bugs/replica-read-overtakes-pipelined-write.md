# With replica reads, a pipelined read runs before the write ahead of it

**Open. Found by** a model tester of the clients. With replica reads, a pipeline of `SET` and `GET` of one key returned the previous value without any fault:
in about 130 of 200 pipelines of redis-py 7.4.0, and over 190 of rueidis 1.0.80. A read can also see the write behind it, and the asyncio client of redis-py does both too.

**Cause.** Both libraries choose a node for each command (`_send_cluster_commands`, `_pickMulti`), and send to all nodes before they wait for a reply. In a trace through proxies, the leader received every `SET`,
and followers received 66 of 100 `GET`s of redis-py and all of rueidis. Each connection keeps its order, and the read is linearizable, because the write is not acknowledged yet.

go-redis 9.24.0 sends a pipeline to a follower only if all its commands are reads. With `ReadOnly`, `RouteRandomly` or `RouteByLatency`, none of 100 pipelines each was reordered, nor were its autopipelines with the first two.

**Attempts**, each with 100 pipelines of `SET`, `GET`, `SET` a library:

| Change to the node | Result |
|---|---|
| A follower redirects reads despite `READONLY` | The libraries resend the `GET` after both writes, so 99 and 100 reads saw the write behind them |
| The slot map omits followers | None was reordered, but replica reads end, and redis-py replaces its seeds with the nodes of that map. It had not recovered 30 s after the leader stopped; with the full map it did |

**Why a follower cannot order the read.** The pipelines `SET`, `GET` and `GET`, `SET` send the same bytes to each node, and require different replies. So a node can only refuse or prevent replica reads altogether,
which would also affect the programs that use them correctly.

**Avoiding it.** Without replica reads, or with each command awaited, none of 100 such sequences was reordered in either library.

**Test.** The expected failure `replica_read_overtakes_pipelined_write` in test/knownissues.
