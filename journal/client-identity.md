# The Go client verifies each node

The client trusted addresses. Tests on real clusters showed three results: it wrote to an unrelated cluster at a seed
address, it read from a second `init` of the same cluster file, and `CountKeys` returned 32 for 31 keys when
another shard's leader answered at a leader's address. `DBSIZE` and `SCAN` have no key, so no `MOVED` corrects them.

| Option | Verdict |
|---|---|
| Compare the node names of `CLUSTER SLOTS` | They are equal after a second `init`, and a redirect carries none |
| A new command that makes the server refuse the wrong client | It could be pipelined, but released servers lack it |
| Pipeline `INFO` with the first requests | The write has executed when the reply arrives |
| **`INFO` first, on every new connection** | Chosen. One round trip for each connection, none for a request |

The client pins the cluster ID and the origin ID. A restore into empty nodes draws a new origin, exactly as a second
`init` does. The restored nodes therefore state whose backup they hold, and the client follows a restore of its own cluster.
An empty node gets no request, because the connection would outlast its `init`.

The first seed to answer may itself be the wrong cluster. Waiting for all seeds would let one silent address delay `Dial`
by 5 s, so it waits 200 ms after the first answer and fails on a disagreement. `Options.ClusterID` removes the guess.
Two inits of one cluster file by a release without origin IDs cannot be told apart.
