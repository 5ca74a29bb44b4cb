# The full-duplex autopipeline of go-redis reorders commands when the leader changes

**Open. Found by** a model tester of the clients. One goroutine submitted debits of one card to the experimental `FullDuplex` autopipeline of go-redis 9.24.0 during a transfer.
They executed out of order, and a `GET` passed a debit, without an error. Each debit was charged once.

**Cause.** The library starts a goroutine for each reply that is `MOVED` or a retryable error (`retryOnNormalConn`), and each resends its command on a pooled connection.
In a trace through proxies, the former leader received 100 debits in order. The new leader received them on 20 connections, beginning with numbers 39, 19, 36, 38, 13 and 0.

**Attempt.** With `ResendsSeparately`, the [rule for node-redis](node-client-reorders-pipeline.md), set for go-redis, 3 of 3 runs still failed: go-redis resends after `TRYAGAIN` in the same way.

Only an error that the library does not retry would stop the resends. Ordinary pipelines of go-redis, and independent callers of a busy key that share an autopipeline, send the same bytes,
so they would get that error in every handover. The library also routes each new command by its current map, so a later command can reach the new leader while an earlier one is in transit to the former.
[No node can prevent that](node-client-reorders-pipeline.md#what-no-node-can-fix).

**Avoiding it.** With `FullDuplex` off, or with each debit awaited, 3 of 3 runs with transfers kept the order.

**Test.** The expected failure `go_redis_full_duplex_reorders` in test/knownissues.
