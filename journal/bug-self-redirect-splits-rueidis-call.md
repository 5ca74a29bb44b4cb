# A leader's redirect to itself splits another call of rueidis

**Partly fixed. Found by** a model tester of the [fix for rueidis](bug-stock-client-errors-in-handover.md). When the leadership returned to a node within seconds, the `INCR`s of a `DoMulti` call ran out of order, without an error. a048044 passed that script.

**Cause.** At a redirect to the same node, rueidis replaces its connection. It chooses a connection for each redirected command separately, so a call that another node was redirecting at that moment went to both: 222 commands to the old one and 2,778 to the new one.

**Fix.** Refusals name a known leader with `ASK`. The resend then follows `ASKING`, which ends an earlier refusal on that leader without a redirect to itself.
A leader also delays its first such redirect by 250 ms, so that the redirects of the handover are handled before it.
Guessed targets keep `MOVED`, because the example of a048044 does not retry `ASK` after its limit of three redirects.

| Load | Before | After |
|---|---|---|
| Seven callers, about four transfers a second | 7 calls reordered in 259 transfers | None in 391 |
| 400 callers, a transfer and its return every 5 s | 1 reordered and 129 `EOF`s in 23 transfers | Neither |
| 400 callers, a transfer every 0.2 to 0.8 s | The calls did not end | 1 reordered in 159 transfers |

**Tests.** `TestResendEndsTheRefusalOfAReturnedLeader` and `TestOnlyTheFirstSelfRedirectIsDelayed`. `library_property_test.go` checks the order under each library's rules, with random inputs, delays and routes.

**Cost.** One delay of 250 ms for such a connection, including its reads. A single-node client of rueidis gets `ASK` in each handover.

## What remains

`stock_calls_after_leadership_return` shows both.

- `order`: a redirect to itself is still needed if the refused call and the next one both follow `ASKING`, or neither does. rueidis also replaces its connection when a single command is redirected back to its first node, which no node can see.
- `large_cluster`: rueidis closes the replaced connection after 5 s, but uses it until its next map. On 320 real nodes, four of six clients had calls fail with `client is closing` in four returns of a leadership.
  A close in place of the redirect would fail calls at every return, in every cluster.
