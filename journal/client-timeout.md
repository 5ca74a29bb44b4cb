# CLIENT TIMEOUT

## Problem

Lettuce and ioredis put all requests on one connection, whose replies keep their order. One debit for a lost leader therefore held the replies of all shards for the 10 s of an election.
`--retry-timeout` was no remedy: it applies to all clients, and with 1 s a reply still took 5.1 s, because a router awaits a write that it has sent for 5 s.

## Design

| Option | Verdict |
|---|---|
| A shorter retry timeout for each request in the router | Rejected. A router can end a sent write only by closing a connection that all clients share, which makes their plain writes uncertain |
| Answer at the timeout, and forget the request | Rejected. A write on the link to a slow leader could then be overtaken by the next one on the connection to its node. Short timeouts would make that common |
| Answer at the timeout, and keep the request in its slot's queue until the router returns it | Chosen. It gets no further attempt. Later requests to that slot wait behind it, and have timeouts of their own |

- Only a session's oldest request expires, because no other reply could be sent. One timer for each connection suffices, and is not reset for each request.
- The reply is `UNCERTAIN` only while an attempt is unanswered or was uncertain. A `TRYAGAIN` also refuses the writes to that slot that have arrived behind it, as before.
- The time counts from the parse. The arrival of input that waits in a socket is known only to a second, which would refuse a bulk load's writes early.
- The retry timeout uses the same mechanism, but only while the shard is silent. A slow shard keeps its writes, so bulk loads get no more uncertain replies than before.

**Cost.** A read of the slot of an uncertain write waits for that write, although a replica could answer it. A handover does not wait for an expired write, because it would stop the connection for the whole election.
After one, as after any `UNCERTAIN`, that write can take effect behind a later one.

## Measurements

One connection sent 375 reads and 125 debits a second to 300 keys of 10 x 5 nodes, while one of five machines was paused for 7 s. Each row is one run on a busy host.

| Setting | Median, ms | Slowest, ms | Errors of 3,000 |
|---|---|---|---|
| None | 5,135 | 8,110 | 0 |
| `CLIENT TIMEOUT 100` | 77 | 106 | 141, of which 5 uncertain |
| `--retry-timeout 1s`, a0636d5d | 3,609 | 5,321 | 388 |
| The same, with expiry at the end of the retry timeout | 1,214 | 2,900 | 487 |
| The same, also from a request's arrival | 993 | 1,049 | 522 |

**Wrong guess: ending the sent write suffices.** A request behind it in its slot began a timeout of its own, because other shards' replies counted as progress.

## Checks

The simulation of a slot's order runs 450 seeds with random timeouts, links and slot moves. With `--gateways`, half of the connections in chaos have a timeout. Chaos and the cluster simulator detect the planted defect `timeout-keeps-write`, which sends a write after its `TRYAGAIN`.
