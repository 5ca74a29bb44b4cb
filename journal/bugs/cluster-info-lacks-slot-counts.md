# CLUSTER INFO lacked the slot counts

- **Found by** a model tester. Health checks written for Redis Cluster read `cluster_slots_ok` and `cluster_slots_fail`.
- **Cause:** the reply had only four fields.
- **Fix:** the slots of a shard whose leader is unknown or silent, according to the node's hints, count in `cluster_slots_pfail`, and the others in `cluster_slots_ok`.
  `cluster_slots_fail` is 0: in Redis it means that a majority of masters agreed on a failure, and shards have no such agreement.
- **Test:** `TestClusterInfoCountsSlotsByLeaderState`. No third-party health check was run.
- **Cost:** one pass over the shards for each call.
