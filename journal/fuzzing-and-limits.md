# Fuzzing, and clients beyond the limits

## Fuzzing

28 targets ran for 610 s each, on 2 cores of a virtual machine each. None failed. The slowest, which open a whole data
directory or a socket for each input, executed 1.7 to 2.2 million inputs; the others 8 to 38 million. A second run at ad9efc0, of all 29
targets for 610 s each and three to an 8-core machine, found nothing either. Nor did a third at 1b7021c, of 10 targets for 610 s each: `FuzzParseRequest`,
`FuzzParseReply`, `FuzzParseInteger`, `FuzzCommands`, `FuzzSession`, `FuzzDecodeBatch`, `FuzzDecodeValue`, `FuzzDecodeManifest`, `FuzzDamagedFile` and `FuzzFileWithValidChecksums`.

```sh
go test -c -fuzz . ./internal/protocol/resp
timeout --foreground -s INT 610 ./resp.test -test.run '^$' -test.fuzz '^FuzzParseRequest$' -test.fuzzcachedir /tmp/fuzz
```

The review before the run found these gaps:

| Gap | Change |
|---|---|
| A mutated log, snapshot or metadata file nearly always failed its checksum. `FuzzDamagedFile` ended with 26 inputs | `FuzzFileWithValidChecksums` corrects the checksums first (133 inputs) |
| The same for a backup's manifest | `FuzzManifest` also parses it with a corrected checksum |
| Frames and hellos were fuzzed, but not the handshake | `FuzzSession` |
| Commands had 7 seeds, one command an input | `FuzzCommands`: a seed for each row of the command table, and pipelines |
| Patterns had no oracle | `FuzzMatchGlob` compares with `path.Match` |

Replaying the final corpora covered every statement in 94 of 122 parsing and answering functions. That showed one more parser
behind a checksum, the header of a shard file, and no queued `GET`. `FuzzHeader` and new seeds for `FuzzCommands` then ran for
only 150 s. The fuzzer does not grow inputs to the size limits, so tests cover those branches. Peer messages are fuzzed
up to their decoding: the Raft core trusts a well-formed message from an authenticated peer.

### "context deadline exceeded" without an input

Short runs sometimes failed this way, exactly at the end of `-fuzztime`. It is a race in Go 1.26, not a finding.
`internal/fuzz.CoordinateFuzzing` waits for the context with the timeout, and suppresses its error only if that equals the error of
a child context. `cancelCtx.cancel` closes the parent's channel before it cancels the children, so the child's error can still be
nil. A loop that polls such a parent saw differing errors in 17,180 of 20,000 trials. Ending the run with SIGINT avoids
it, because the caller then compares with the parent. All 28 runs ended that way, and passed.

## Limits

`test/limits` runs real nodes with an `RLIMIT_DATA` of 1.5 GiB. The limits on one request all held. The totals did not:

| Defect | Evidence | Fix |
|---|---|---|
| The buffer limit counted bytes, and a connection in use kept its largest buffer | 2,000 clients that send or read one 1 MiB value and then `PING`: 8 of 12 runs failed, and the logs show the leader out of memory | Buffers that are less than half full may total 64 MiB (`eventloop/buffers.go`) |
| The kernel's send queues did not count | 2,000 clients that never read: 1.1 to 1.7 GiB in sockets | `SIOCOUTQNSD` after each 16 KiB of output; an eviction resets the connection |
| The connection limit ignored `RLIMIT_NOFILE` | 700 connections against 600 descriptors: the node exited, unable to create a segment | The limit leaves 2,048 descriptors; refused connections are bounded too |
| Only the input of an iteration was bounded, not its cost | The pipelines below | A quota for each connection (`server/quota.go`) |
| `MGET` copied 16 MiB before it refused | `oversized-mgets` | It sums the sizes first, once the reply passes 256 KiB |
| Each eviction wrote a log record, and each connection with a buffer was polled every 10 ms | By reading | One record in 10 s; 256 connections in each period |

`BenchmarkOverload` on 8-core virtual machines, old and new alternately, range of three runs, without TLS. The changes were
measured together; each row mostly exercises one.

| Other clients | Read p99 before, ms | After | Peak RSS before, MiB | After |
|---|---|---|---|---|
| `none` | 0.3-0.4 | 0.3-0.4 | 31-33 | 31 |
| `scans` | 781-930 | 0.4-0.5 | 35-36 | 31-32 |
| `infos` | 692-812 | 1.7-1.8 | 127-128 | 41 |
| `oversized-mgets` | 855-1,114 | 2.8-3.0 | 160-179 | 40-41 |
| `large-gets` | 159-224 | 1.2-103 | 228-277 | 44-126 |
| `largest-mgets` | 500-570 | 113-333 | 320-350 | 161-193 |
| `large-sets` | 13-37 | 13-18 | 109-125 | 107-121 |
| `small-gets` | 3.0-3.1 | 2.5-3.3 | 31-32 | 31 |
| `ping-after-large-reply` | Crash | 17-19 | | 168-187 |
| `ping-after-large-request` | Crash | 12-19 | | 200-218 |
| `unread-replies` | 318-541 | 63-93 | 602-711, and 1,307-1,719 in sockets | 243-251, and 240-282 |
| `partial-requests` | 42-270 | 72-133 | 623-641 | 789-838 |
| `idle-connections` | 16-18 | 20-21 | 36-38 | 42 |
| `slow-senders` | 15-19 | 12-19 | 105-107 | 116-118 |

With TLS the pattern is the same; `unread-replies` ends at 146-177 ms, and `partial-requests` at 876-893 MiB. No run of the new
code had a failed read, a restart or an election. `BenchmarkGet` shows no change on the fast path (115-182 ns against 158-199),
and about 10% more for a queued pipeline (337-369 ns against 310-326).

The documented 30 KiB for a TLS connection had no command. `BenchmarkConnectionMemory` now gives, in three runs, 15.3 to 15.7 KiB after a small
exchange (0.4 to 0.6 without TLS), and 42 to 48 KiB after one of 16 KiB, a full record (14 to 17). So TLS adds 15 to about 30 KiB. Peak resident
memory includes the handshakes' garbage.

### Options

| Option | Result |
|---|---|
| Count capacity toward the 256 MiB | Not built: it would close well-behaved clients for memory that can simply be freed |
| `TCP_NOTSENT_LOWAT` instead of measuring | Not built: it bounds one connection, not the total, and limits what a lagging loop sends in one iteration |
| Double the input buffer, where `append` grows it by a quarter | Kept. Alone, `partial-requests` went from 173 and 242 ms to 102, 125 and 186 ms, for 130 MiB more |
| The same quota while the loop lags | A wrong guess at the remaining p99: `largest-mgets` stayed at 250-260 ms |
| Resume a connection only once its output has drained, or stood still for 10 ms | `largest-mgets` 78-100 ms against 121-334, `unread-replies` unchanged. Dropped: a client that writes its whole pipeline before it reads would wait 10 ms for each quota |

### What remains

- Clients that move megabytes saturated the loop. bulk-work.md has the causes and the fix.
- A burst of thousands of new connections costs 12 to 21 ms at p99. The cause was not found. The probe shares its process with
  those clients, so part of it may be the measurement.
- Receive queues in the kernel are not counted: 4 fast senders held up to 55 MiB.
- The 256 guests of a peer port can each hold a 4 MiB frame. They need the cluster's certificate if it has TLS.
