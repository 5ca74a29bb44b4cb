# One router for the client and the load generator

## Problem

The Go client and the bench's loop driver each had their own queues, back-off, silence rules, connection retirement and probe
loop, 500 to 600 lines each. They already differed in when a refusal counts as suspicion. Hedged reads would have been written
twice, and the bench would have measured a policy that users do not get.

## Options

| Option | Result |
|---|---|
| The bench uses the client | Not built. The client needs 5 cores at peak ([client-failover](client-failover.md)), and the generator must send ten times that on 8 |
| The client uses the event loop | Not built. It would need Linux, and `DialConnection` could not return a `net.Conn` |
| A state machine that is generic in the request, with sockets, timers and the clock behind an interface | Chosen: `routing.Router` |

Requests are stored by value, so the generator's queues still hold no pointer. Probes became commands on ordinary connections, which
removed the probe goroutines of both users. The policy now runs in tests on a simulated clock.

## Speed

8 shards of one node, on a 32-CPU machine with a load average of 60 to 320. Only a large difference would have shown.

| Load | Before | After |
|---|---|---|
| Generator, one thread, 1,000,000 reads/s: CPU seconds for a run (3 runs) | 5.0, 4.3, 3.7 | 4.1, 4.2, 3.4 |
| `Get` from 1,024 goroutines on 4 CPUs: median of the 7 fastest of 12 runs | 1,272 ns | 1,333 ns |

In the second row each caller copied its request into the connection's batch. That may explain the 5%, since the batch then moves
between CPUs. The writer goroutine now takes the requests from the router, as it did before; this was not timed again.
