# Ordering the requests of a client connection

## Problem

Redis clients pipeline, and expect a connection's requests to execute in the order sent. A write takes a commit of
several milliseconds and can be refused, held or dropped from the log. A lease read takes a fraction of a microsecond.
Running one request at a time is correct, but costs one commit per write.

## Reads

A `GET` with nothing ahead of it is parsed in the input buffer and its value is appended to the output. The extended
output slice is stored only after the lease check passes, so a rollback is the absence of one assignment, and the same
bytes are parsed again into the queue. A hit skips the CRC16, since the table holds only this shard's keys.

Time per `GET` for parsing, lookup and encoding, without sockets or clock reads (`go test -bench Get ./internal/node/server`).
Three runs each on a 32-vCPU AMD EPYC that was busy with builds, so only the ratios are meaningful. No variant allocates.

| Variant | 1 request an input | 16 requests an input |
|---|---|---|
| 10,000 keys, through the queue | 375-466 ns | 285-309 ns |
| 10,000 keys, fast path | 135-157 ns | 105-201 ns |
| 2 million keys, fast path without prefetch | | 431-452 ns |
| 2 million keys, fast path with prefetch | | 231-271 ns |

The last two rows used the same benchmark with a larger key count and a strided order of batches. With 10,000 keys, 23% of
the profile is SipHash: `Prefetch` and `Get` each hash the key. Passing the hash between them is not tried yet.

## A read between two writes

For `W1 R W2`, both writes are proposed at once and `R` runs in the completion callback of `W1`, before `W2` is applied.
The difficulty is a failed lease check at that moment, which in quorum mode is every time. Options, compared on paper:

1. Wait for a confirmation round and read then. `W2` has been applied by then, so `R` sees a later write. Wrong.
2. Do not propose `W2` until `R` is answered. Correct, but one commit and one round per pair.
3. Keep the value and confirm it with a round. If the round fails and `W2` commits, the client retries `R` after `W2`.
4. Keep the value and let the commit of `W2` confirm it. **Chosen.** `W2` was proposed after `R` arrived and in the term of
   `W1`, so its commit shows that no later leader existed when `R` arrived. It needs no message and no clock. If `W2` is
   dropped, `R` is queued again and both are redirected in order. If `W2` is uncertain, `R` gets `TRYAGAIN`.

The integration test sends 20,000 `INCR`/`GET` pairs in one pipeline, in both read modes, and checks every value and that
the writes share log entries.

## A refused write

If `W1` is refused and `W2` executes, the client's retry of `W1` overwrites `W2`. Three rules prevent that:

- A write that cannot be proposed blocks those behind it, and is refused only at the head of the queue.
- Writes are pipelined only within one term. Otherwise a re-elected leader could commit `W2` and lose `W1`.
- A refusal extends to the writes already received, to those of the next 10 ms, and for up to 500 ms while input arrives in
  large or incomplete pieces.

The last rule is a compromise, because the protocol does not say whether the client has seen the refusal. Refusing until the
connection is idle never ends for an auto-pipelining client. Closing the connection would be exact, but turns "not executed"
into "unknown" and makes most clients resend silently. `MOVED` has no margin: a follower that redirects a write can be the
leader a few milliseconds later, and would then fail a request during a transfer.

The margin was timed from the node's read of the socket. In a test that sends `W2` 4 ms after `W1` and ten reads of 1 MiB, `W2` executed in
31 of 99 runs on a busy machine, and in 1 of 120 once a refusal also outlasted a pause of the input. A slow iteration still ended it early,
every time. A write now counts as having arrived as early as the loop's lag allows: 0 of 100 runs. A lagging node may thus refuse
a resent `W1` once more. A pause of the process while it waits for events is not seen, unless a deadline passes meanwhile.

Two mechanisms now allow for input that waits in the socket, and merging them was considered on paper and rejected. A slow iteration
backdates the one input that it delayed (`stallDuration`). A pause extends the refusal itself (`extendForPause`).

- Backdating after a pause: the socket holds an unknown number of reads, so no single input marks the end of the backlog. If it holds nothing, the
  next write, however late, would be dated to the pause. Both need a time limit after the pause, which is the extension again.
- Extending after a slow iteration: the stall spans two iterations, so under steady input each extension would cover the next input. An auto-pipelining
  client would be refused for 500 ms instead of 10.

With go-redis on one shard of five nodes (four readers, four writers, 30 transfers), no request failed. The slowest request
around a transfer took 2.2 ms for reads (median; worst 3.6 ms) and 5.8 ms for writes (worst 11.2 ms).

## Limits: an error or back pressure

- An error at the limit of writes in flight would break `redis-cli --pipe` and every long pipeline. The node stops reading instead.
- Back pressure alone at the limit of unread replies deadlocks a client that writes its whole pipeline before it reads. So the
  connection pauses, and is closed with an error after 3 s without progress.
- Closing the connection on an oversized request shows the sender a broken pipe, not the cause. The parser reports the error
  at the header and discards the rest without buffering it.

## What the tests missed

Eleven rules were removed from the server one at a time. The randomized pipeline test was expected to catch every ordering
rule, but two removals passed all tests: a write overtaking a read that waits for confirmation (the random pipeline always has
a write in flight, so that state did not occur), and the extension of a refusal. Each now has its own test.
