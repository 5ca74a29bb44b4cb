# TLS on the event loop

## Problem

A read costs mostly its wake-up, which is why one loop owns all sockets. `crypto/tls` expects a blocking `net.Conn`
and a goroutine for each connection. Its handshake cannot be suspended: any read error ends it for good.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| A goroutine for each connection that decrypts and hands over to the loop | Two more wake-ups for each read |
| Kernel TLS | Needs a kernel module and the session keys, which `crypto/tls` exposes only through its key log; key updates and alerts become our code |
| Our own record layer, with keys from the key log | No allocation, but nonce handling, key updates and alerts would be unreviewed cryptographic code |
| `crypto/tls` over memory | Chosen |

## Choice

The session's `net.Conn` is two byte slices. The loop reads the socket as before, and calls `Read` on the session.
After the handshake, `tls.Conn` survives an error whose `Temporary` method returns true and keeps the partial record
(`readRecordOrCCS` in Go 1.26). `TestTLSEchoesFragmentedStreamUnderBackPressure` fails if a release changes that.

The handshake runs on a goroutine in lock step with the loop, which still makes the system calls. Using the runtime's
poller for it was rejected, because a busy loop leaves that to the monitor thread, every 10 ms. A node has two
processors, so only one client handshake computes at a time. Peers have a separate slot, so that reconnecting clients
do not delay an election. An accepted connection has no goroutine until it sends something.

## The allocation that remains

`readFromUntil` allocates a small reader each time it needs bytes, also for an attempt that finds none. Reading until
the session would block therefore costs two allocations for each socket read. Our side follows the record headers and
never passes on more than the rest of one record, so it knows when nothing is left, and makes no failing attempt.
One allocation for each record remains, and cannot be avoided from outside the package.

`BenchmarkTLSRoundTrip`, a 32-byte echo with client and server in one process, one run on a heavily loaded machine:

| | Round trip | Allocations of both sides |
|---|---|---|
| Plain | 36.3 us | 0 |
| TLS | 36.1 us | 2 (56 bytes) |

The difference in time was below the noise.

## Details that mattered

- A handler that pauses its input must not leave records inside the session, where epoll does not see them. So each
  read is decrypted completely, and the loop keeps the plaintext.
- Passing `close_notify` straight to the handler would drop the requests that a paused connection still holds.
  Shutting down the socket's read side makes it arrive as an ordinary end of input.
- `tls.Conn.Close` writes an alert and can block for 5 s on a paused node. The Go client closes the socket beneath it.
- The first allocation test failed under the race detector with 4 allocations, because `sync.Pool` then drops buffers.
