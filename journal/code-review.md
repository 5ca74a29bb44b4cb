# A review of the structure

The code was written in parts, side by side, so the same logic could exist several times. A text-based search for duplicates
found 72 pairs, nearly all import lists and field declarations. The real duplicates had different names and shapes, and only reading found them.

| Duplicate | Now |
|---|---|
| A check for a nil error in 13 test packages | testify |
| Polling loops of tests | `testcluster.WaitUntil` for processes, `clocktest.WaitUntil` for a condition in memory |
| Three tests that start a background load | `benchtest.StartLoad` |
| A second ring buffer and varint reader in the load generator | `fifo`, `wire` |
| Three variables that carried an error out of a retry loop | `admin.MarkPermanent` |
| Two bounded fan-outs; five sleeps that end with a context | `admin.RunLimited`; `clock.SleepUntilDone` |
| Three size-limited file reads; four removals of a byte-order mark | `textfile` |
| The quorum formula, node ID decoding, the shard range check, the scaling of the peak load | One function each |

`deadcode -test` reported nothing, but it sees only functions. A type-based search for unread fields and constants found one
of each: a cell counter and `raft.MaxMessageSize`.

## What stays

- The load generator's `connection`, `pipeline` and `route` resemble the Go client. One runs on an event loop and the other on
  goroutines, and both take their policy from `routing` (bench-driver.md).
- `latency.Histogram` has 13 fixed buckets for Prometheus. `bench.Histogram` needs percentiles within 1.6%.
- The record framing of `storage` and `shardfile` differs in its checksum, and both are formats in use.
- The demo, chaos and `testcluster` each build a `leasekv local` command line. They share the process handling, and their flags differ.
- About 160 methods with a one-word name received a noun. Those of the public client, of standard interfaces, and of common Go
  usage (`Run`, `Close`, `Validate`, `Push`) kept theirs.
