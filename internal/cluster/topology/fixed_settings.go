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
	slices.Sort(ids)
	var encoded []byte
	for _, id := range ids {
		encoded = wire.AppendUint(encoded, id)
	}
	settings.FounderHash = raft.ComputeHistoryID(encoded)
	return settings
}
