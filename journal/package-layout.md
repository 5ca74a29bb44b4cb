# Directories as layers

`internal/` had 43 packages side by side, and only a table in the docs gave their order. They now lie in seven layer directories, and the architecture test reads
the directories. It also rejects goroutines, real clocks, global randomness and I/O under `internal/shard`.

`admin` imported both the node's fault layer and everything that operators' commands need, so it fitted no layer. It became the API types, the server and the client.
The fault settings had to leave the node for the same reason.

`durable`, `latency`, `version` and `sharedcounter` joined a package that their users already import. `fifo` and `slot` are as small, but several layers use them, so they stay.
