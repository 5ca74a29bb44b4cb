# A redirect back to a command's first node splits another call of rueidis

**Partly fixed. Found by** a model tester of the [fix for self-redirects](self-redirect-splits-rueidis-call.md). Six clients sent single commands beside calls of up to 1,000 `GET`s and `INCR`s, with transfers 0 to 3 s apart and no network fault.
12 calls returned values out of order in 404 transfers. On a048044 one did in 267, and was not traced.

**Cause.** Node A redirects a single command to B, the leadership returns, and B redirects it to A. rueidis then replaces its connection to A, and a call that B is redirecting goes to both connections. A trace in the library showed this for two calls.
Large pipelines widened the window, because A kept redirecting to B while it led.

The library closes the replaced connection after 5 s, but uses it for other slots until its next map. Above 224 nodes that can come later, and calls fail with `client is closing`.

**Fix.** Three rules apply to rueidis. Each row includes those above it, and the leadership returned after 0.1 s.

| Rule | Calls out of order |
|---|---|
| None | 6 in 73 transfers |
| A leader answers the writes of a redirected pipeline with `TRYAGAIN` | 3 in 72 |
| For 250 ms, `TRYAGAIN` replaces a redirect to a returned leader that a map can still name (`session/leader_return.go`) | 1 in 355 |
| An input that continues a refused pipeline stays in it | None in 564, nor in 243 at other intervals |

The last rule ends a second cause. A repeated write looked like a resend, and waited for a gap. Another caller's input then ended the pipeline, so one call got `TRYAGAIN` and then `MOVED`.

With 320 addresses, which were aliases of one node, 61 calls failed with `client is closing` in 11 transfers. With the fix, none did in 22.

**Tests.** `session/leader_return_test.go` has one for each rule.

**Cost.** More writes of rueidis fail unexecuted when the leadership returns within seconds, and calls with retried reads took up to 4 s. Single handovers and drains gave no error. With four shards, five runs of `restart --all` gave `TRYAGAIN` to 18 of 34,514 calls, until a [later fix](rueidis-errors-in-maintenance.md).
The first rule also [reordered retryable writes](rueidis-splits-retryable-writes.md), and now answers `UNCERTAIN`.

| Load | Failed calls before | After |
|---|---|---|
| 8 callers of single commands, 25 transfers 0 to 4 s apart | 57 of 11,759 | 315 of 11,566 |
| The same, but four pipeline, one of them 1,500 reads | 53 of 9,384 | 1,440 of 9,747 |
| 400 callers for 40 s, transfers 0.2 to 0.8 s apart | 1 of 534, because calls waited | 7,002 of 10,735 |

## What remains

The second rule depends on time. It misses a command that is delayed by over 250 ms, a client whose map is older because it was idle, and reads that A keeps redirecting behind a large pipeline. Nor does it cover the guesses of a cut-off leader.
`rueidis_redirected_to_first_node` delays one `GET`, and shows both effects, as it does on a048044. This is not proved unfixable.

## What was tried

Two options were built as prototypes, run on real processes, and undone.

- **No time limits.** `TRYAGAIN` replaces every redirect to a leader that has led before.
- **Aliases.** `CLUSTER SLOTS` also lists each node under a second spelling of its host, `::ffff:127.0.0.1`, with an empty slot range, and redirects within a shard name only that spelling.
  A command's first connection is then never the target of its redirect, so the 250 ms rule was off.

The load was one client with eight callers: four of single `INCR`s, two of 50 `INCR`s and two of `GET`s. It ran once for each cell, and no call was out of order.

| Build | Variant `order` | Failed calls in 10 transfers, 5 s apart | In three runs of `restart --all`, 4 × 3 nodes | `DBSIZE` summed over the masters of `Nodes()`, 100 keys |
|---|---|---|---|---|
| Unchanged | Fails in the first trial | 0 of 22,855 | 0 of 21,131 | 100 |
| No time limits | Passes 5 trials | 2,060 of 23,179 | 1,180 of 21,300 | 100 |
| Aliases | Passes 5 trials, as does `large_cluster` | 0 of 23,044 | 0 of 21,276 | **200** |

Without time limits, ordinary handovers fail writes, because a redirected command has the same bytes as a new one. a048044 documents that a handover shows only as a delay and a `MOVED`, and failed none of 27,436 calls in those transfers.

Aliases cause another wrong answer, which needs no fault. `Nodes()` returns every address of the map, so a program that visits the masters visits each twice. a048044 counts 100.
A node cannot answer differently under its alias, because both spellings reach the same socket address. From the library's source, an alias that the map omits is no better:
rueidis routes only the redirected slot to it and drops it at the next refresh, and either can split a call.

A third option, to list at most 224 nodes, was not built. It concerns only `large_cluster`, and a map that omits the new leader drops its connection, which can split a call too.
