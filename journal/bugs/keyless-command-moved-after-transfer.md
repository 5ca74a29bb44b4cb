# SCAN and DBSIZE were redirected after a transfer

- **Found by** a model tester of the clients. After a leadership transfer, redis-py raised in `scan_iter` and `dbsize`.
- **Cause:** the former leader answered `MOVED` with the first slot of its shard. Redis never redirects a command without a key, so libraries cannot follow that.
- **Fix:** a follower answers both commands by the linearizable read that `READONLY` uses, so an iteration also keeps its cursor. A node that cannot read answers `CLUSTERDOWN` and names another.
- **Rejected:** answering from the follower's memory, as Redis does, is a stale read. An immediate `TRYAGAIN` fails because `scan_iter` retries on the same node.
- **Tests:** `TestKeylessReadIsNeverRedirected`, and `TestKeylessCommandsSurviveATransfer` with redis-py, ioredis and node-redis. The tester's script passes on real processes.
- **Cost:** a round trip between nodes for each page that a follower answers. A follower that cannot confirm a read holds it for up to `request_timeout`.
