# Refusing writes that cannot meet their deadline

## Problem

A leader throttles by not reading. The excess of a burst then waits in sockets, executes after its deadline, and delays everyone for seconds after the burst.

## Options

| Option | Verdict |
|---|---|
| The node refuses writes that have waited too long | Not built. It knows neither their deadlines nor their time in the socket, and a refusal ends the connection's writes |
| The client derives a window from latency | Not built. It cannot tell a queue from a slow commit, so it would throttle a lagging shard that has capacity |
| **The node sends a `-THROTTLED` marker, like ECN** | Chosen. The router halves its window, at most once in a round trip, and regains a quarter in each. The excess stays in the client, which knows the deadlines |

A write that waits for a full window is refused, unsent, once only three quarters of its timeout remain, or 1.5 s if that is less.

## Result

Five nodes on one CPU, and the clients on two others. 200 clients send 300,000 debits/s for 4 s, about four times the capacity. Another sends 200 a second throughout.
The deadline is 2 s. Each row is one run.

| Variant | The steady client's debits | Its p99 is normal, after the burst | The burst's debits: in time; late or of unknown outcome |
|---|---|---|---|
| No markers | None fail, p99 1.2-1.8 s | 5 s | 136,000; 1,040,000 |
| Markers to all throttled connections, refusal at half the timeout | 587 fail | 2 s | 308,000; 0 |
| **Markers only to connections with at least half the mean backlog** | 3 fail, p99 0.4-0.6 s | 1 s | 304,000; 0 |

Halving every window was unfair, because multiplicative growth preserves their ratios: the steady client started small and stayed so.

With 2,000 clients and 120,000 debits/s, latency was also normal within 1 s. But only 65,000 debits were in time, and the steady client, which then had
the highest rate of all, lost 692 of 800.

Bulk loads through one Go client are no slower. Seconds, in three alternating runs without a failure:

| `SET`s | The client ignores the markers | It obeys them |
|---|---|---|
| 400,000 of 50 bytes | 2.9, 2.9, 3.1 | 2.7, 2.9, 2.6 |
| 50,000 of 1,000 bytes | 1.3, 1.6, 1.7 | 1.2, 1.5, 1.2 |
| 256 of 250 KB | 1.2, 1.4, 1.5 | 1.1, 1.6, 1.0 |

## Behind a gateway

A gateway's clients share one window, so each waited for the backlog of all. Writes that find others waiting now enter a queue for their client, and the queues take turns.
In the router's simulation, four senders at twice the capacity leave a fifth below 250 ms, with no refusal.
On real processes with disk operations of 50 ms, 200 connections sent twice the capacity through one gateway. Another client's debit p99 fell from 920 to 161 ms, while 49,600 and 46,900 debits/s were applied (one run each).
The gateway knows no client's deadline, so it refuses only by its retry timeout.

## Open

- The steady client's read p99 during the burst is still about 180 ms for the key that it debits. For a key that nobody writes it was 41-64 ms at three times the capacity, against 10 ms without the burst. All five nodes share one CPU here, and admission allows 125 ms of backlog.
- Stock clients that connect to nodes get no markers.
- The steady client beside 2,000 others is refused because it has the most writes in flight, so it gets markers like any bulk sender. With 40,000 debits/s for 4 s it lost 0 to 529 of 2,200 in eight runs, and 97% of the losses were `ErrOverloaded`, without an effect.
  It sent 200 a second and each other client 20, so equal shares of the capacity would refuse it too. With a quarter of the nodes' CPU and 30,000 debits/s, it lost every debit for 4 s: 2,000 windows of the minimum size then hold about 2 s of work. No fix was tried.
