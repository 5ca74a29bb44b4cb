# The cluster file lists every node

## Problem

Every process needs the machine and ports of every node, and the answer must stay the same when the file is edited.

## Options

- **Derive placement from the machine list** (node i on machine i mod M, ports from a base). The file has 30 lines,
  but one added machine changes M, and most nodes then start with an empty directory on another machine. It also
  cannot describe a replacement node with a new ID. Rejected without building it.
- **List every node.** The file grows by one line per node, and each process parses all of it. 1,280 processes that
  each parse 1,280 nodes were ready in 5.3 s, and an idle node had 15 MiB resident, against 13 MiB with 320 nodes
  (one run, 32 cores, load average 60 from other work). Chosen.

## Details

- Nodes go to machines round-robin, and each shard prefers its machine with the fewest leaders so far. Preferring
  replica 0 would put every leader on the first machine when machines equal replicas. A test checks that node and
  leader counts differ by at most 1, for 16, 64 and 256 shards on 5 to 20 machines.
- The TOML decoder reports a position only for what it rejects itself. To name the line of a value that is well-typed
  but wrong, the error path parses the document again with the library's syntax parser.
- Durations are decoded as strings, so that `lease_duration = 9` is an error and not 9 ns.

## The fast profile

With a 1 s election timeout, the lease is at most (0.995 s - `max_clock_pause`) x 0.995. A leader whose loop lags
300 ms can handle a round's acknowledgements 300 ms after the send and those of the next round 300 ms later, so the
lease must exceed 600 ms. Scaling the default pause margin (300 ms) would leave 692 ms. A margin of 50 ms allows
900 ms. With that, a leader with a 300 ms lag kept its term for 15 s and answered 17 of 17 sequential reads, and a
paused leader was replaced in 987-1,029 ms (10 trials, 1 x 5 nodes, busy host).
