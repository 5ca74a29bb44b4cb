package topology

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GetFixedSettings returns the values of the cluster file that the data of shard depends on.
func (c *Cluster) GetFixedSettings(shard int) raft.FixedSettings {
	settings := raft.FixedSettings{ShardCount: c.ShardCount}
	if c.Revisions[shard].Number > 0 {
		return settings
	}
	var ids []raft.NodeID
	for _, member := range c.GetShardNodes(shard) {
		ids = append(ids, member.ID)
	}
	settings.FounderHash = computeFounderHash(ids)
	return settings
}

func computeFounderHash(ids []raft.NodeID) raft.HistoryID {
	slices.Sort(ids)
	var encoded []byte
	for _, id := range ids {
		encoded = wire.AppendUint(encoded, id)
	}
	return raft.ComputeHistoryID(encoded)
}

// InferReplicaCount returns the replica_count with which a generated cluster gives shard founderHash, or 0 if there is none.
func InferReplicaCount(shard int, founderHash raft.HistoryID) int {
	for count := 1; count <= MaxReplicaCount; count++ {
		ids := make([]raft.NodeID, count)
		for replica := range ids {
			ids[replica] = raft.NodeID(1 + shard*count + replica)
		}
		if computeFounderHash(ids) == founderHash {
			return count
		}
	}
	return 0
}
