# Stock clients, the memory limit and Valkey's suite

## Settings that leave a silent leader

A paused leader accepts connections and never replies, so no server behaviour can redirect a client. Each library needs
settings, and those must be tested as published. The tests therefore import the files in `examples/clients` instead of
holding copies. Calls start on a schedule while earlier ones are pending, and all libraries share two keys, so that one
library's acknowledged debit exposes another's stale read.

| Tried, with the leader paused | Result |
|---|---|
| ioredis without `slotsRefreshInterval` and `socketTimeout` | No recovery in 60 s (1 s election timeout) |
| ioredis with both | Longest call 10.4-10.6 s (10 s election timeout, as below) |
| node-redis with `socketTimeout`, a reconnect strategy and a 100 ms topology refresh on reconnection | No recovery in 60 s (1 s election timeout). The option is Node's inactivity timer, which every request that is sent restarts |
| node-redis, replacing the client after a timeout, with all root nodes in one client | 18.9 s, one run. It tries root nodes in turn from a random one, and a replacement that begins with the silent node loses 2 s |
| The same, with one candidate client for each root node, and the first to connect wins | 12.5-12.8 s. Chosen. A call can still lose two 2 s timeouts, which a crash showed: 13.0-14.0 s |
| redis-py 4.3.4 (Debian 12) with socket timeouts | No recovery in 60 s, also after a crash. The cause was not traced |
| redis-py 7.4.0, the same file | 10.2 s. Chosen, so CI installs it from conda-forge and the example refuses older versions |

The wrong guess was that one file would serve both redis-py versions. Jedis has no package in Debian 12 or conda-forge, so it is untested.

The quick tests use the published 2 s timeouts with a 1 s election timeout. Scaled settings would have tested other values
than the published ones, and `request_timeout` is 1.5 s in both profiles. They check answers only; `-measure-recovery` checks time.

## One timeout for a held write

A write could wait 1.5 s for a leader and then 1.5 s for its commit, which is past the 2 s at which clients decide that a
node is silent. Passing a deadline to the replica was rejected: writes share a batch with one deadline, so one old write would
make the new ones `UNCERTAIN`. Instead the server answers a held write itself when its time is over, and ignores the replica's
later callback. Only held writes are polled. A write with under a tenth of its time left is refused, because `TRYAGAIN` can be
retried for every command and `UNCERTAIN` cannot.

## The memory limit

The leader checks it before proposing. A check at apply would have to be identical on all replicas, and memory usage is not.
Two defects were found while making the limit reachable:

- `OOM` began the period in which pipelined writes are refused, so a `DEL` within 10 ms got `TRYAGAIN`. That period keeps the
  order of resent writes, and nobody resends after `OOM`.
- The retry of a debit that had been applied got `OOM`, which reads as "not charged". A remembered ID now passes the limit.

## Valkey's Tcl suite

92 tests passed at first, and 111 after these fixes:

- `PTTL` returned 1001 after `SETEX 1`. Expiry times are rounded up to a millisecond, and the reply was rounded to the nearest.
- `EXPIRE` with a negative value that overflows deleted the key, where Valkey refuses it.
- The texts of expiry and protocol errors differed.

A negative array length stays an error, because it shows that the stream is damaged. A test mode with `FLUSHALL` was rejected
in favour of a proxy: a command that is not in the binary cannot be enabled by mistake.

### Results at commit c6600af

Six units of Valkey's Tcl suite (commit `55bbbe09`, October 2024) were run in its external cluster mode against the leader of a
one-shard cluster, without the tests tagged as slow or as needing `DEBUG`, replication, saving or `maxmemory`. The suite
needs `FLUSHALL`, `FUNCTION FLUSH` and `CONFIG SET`, which no leasekv node has. A proxy turned the first into `SCAN` and `DEL`,
and acknowledged the others.

| Unit | Passed | Failed on a missing command | Failed on another difference |
|---|---|---|---|
| `type/incr` | 14 | 18 | 0 |
| `type/string` | 25 | 48 | 3 |
| `expire` | 43 | 11 | 2 |
| `scan` | 6 | 15 | 0 |
| `keyspace` | 11 | 33 | 1 |
| `protocol` | 12 | 5 | 2 |

The eight other failures: four use `SET ... EXAT` or `PXAT`, three exceed a size limit, and one sends a negative array length.
A test that only expects some error also passes on a missing command.
