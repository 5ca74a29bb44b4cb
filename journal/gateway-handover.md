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

`crypto/tls` cannot export a session. Moving one would need our own record layer, or kernel TLS with keys from the key log. Keeping the old process as a TLS terminator would leave old code running without a bound.
TLS connections are therefore closed, if possible while idle, and always after the replies to every request that was started. A busy TLS client without retries sees one lost connection in each upgrade.
