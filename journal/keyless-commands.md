# SCAN, DBSIZE and what monitoring tools read

## A redirect without a key

After a transfer the old leader answered `SCAN` and `DBSIZE` with `MOVED 0`. Redis never redirects them, so no library is prepared:
redis-py, ioredis and node-redis all raised in `TestKeylessCommandsSurviveATransfer`.

| Option | Verdict |
|---|---|
| Answer from the follower's memory, as Redis does | A stale read |
| `TRYAGAIN` or `CLUSTERDOWN` at once | `scan_iter` names its target node, so a retry reaches the same follower |
| **The follower read that `READONLY` already has** | Linearizable, and the iteration keeps its cursor. It costs a round trip between nodes for each page |

A node that cannot read at all answers `CLUSTERDOWN`, and names another.

An endpoint still refuses both commands. A client sums over the endpoints in its own, possibly stale, map. If each answered for the
shards that it leads now, a transfer between two pages would lose keys silently. If each answered for all its replicas, `DBSIZE` would be five times too high.

## Cursors in a float64

A cursor had 30 bits of position and a 33-bit fingerprint of the hash seed, by which another node knows to start again. Cutting only
the fingerprint would let one failover in 8 million skip keys. So the position has 23 bits and the fingerprint 30. A page then ends at a multiple of 128 hashes,
which adds about a dozen keys to it in a shard of 100 million.

## INFO

redis_exporter drops a keyspace line without `expires`, and then reports 0 keys. The count and the mean TTL are kept as sums, so `INFO` visits no key.
Spring's health indicator passes `cluster_slots_ok` and `cluster_slots_fail` on without a check for null; that was read in its source, not run.

## members.json

The file is a copy of what the shards' logs hold, so a message with a remedy would only have asked the operator to do what the supervisor can. It rebuilds the file.
A file of another cluster stays an error, because then the cluster file or the directory is the wrong one.
