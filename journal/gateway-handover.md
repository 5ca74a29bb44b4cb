# Replacing a gateway

## Problem

A restart must lose no request. RESP has no way to announce a close, so any close can cross a request. Libraries then fail the call, or resend a write that they cannot know to be unexecuted.

## Options

| Option | Verdict |
|---|---|
| `SO_REUSEPORT` | Not built: closing a listener resets the connections in its queue |
| The supervisor holds the listener | Not built: it keeps no connection, and a gateway beside an application has no supervisor |
| `exec` in place | Not built: all connections would pause until the slowest request has ended |
| The successor fetches the sockets from an abstract Unix socket | Chosen. Each connection moves by itself, once its replies are sent |

Both sides check the other's user ID, because an abstract socket has no permissions. A connection's state is its protocol version, name, deadline, lease mode, pinned incarnation, open transaction and unparsed input, in tagged fields.

17,001 connections with 8,500 reads a second moved in 0.37 s, with both gateways on two CPUs. No request failed, and the slowest read took 125 ms (one run).

## TLS

`crypto/tls` cannot export a session.

| Option | Verdict |
|---|---|
| Close each connection while it is idle | The first version. A busy client without retries saw one lost connection in each upgrade |
| Our own record layer, or kernel TLS with keys from the key log | Not built: it duplicates key updates and two protocol versions of a library that security depends on |
| The old process relays the plaintext through a pair of Unix sockets | Chosen. The successor parses, authorizes and answers every request, and passes its end on in the next upgrade, so no chain forms |

The price is an old process for as long as one of its connections lives, with two goroutines for each, and a second process on the path of their requests. That latency has not been measured.

## A leader that lags

A leader whose loop lagged by 300 ms held writes for over a second during a handover. The router closed the silent connection as soon as it knew the successor, one iteration before the refusals, so every `INCR` in flight ended `UNCERTAIN`.
Waiting for 1.25 s of silence was too short, and a longer wait would delay the debits of a dead leader beyond their deadline. Watching the read connection failed too, because all clients were waiting for writes.
The router now pings the node on a second connection, and waits only while that is answered. The test then passed 8 of 8 runs.
