package topology

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// GetFixedSettings returns the values of the cluster file that the data of shard depends on. A resize may have added shard since.
func (c *Cluster) GetFixedSettings(shard int) raft.FixedSettings {
	settings := raft.FixedSettings{ShardCount: c.GetInitialShardCount()}
	if shard >= c.ShardCount || c.Revisions[shard].Number > 0 {
		return settings
	}
	settings.InitialMembersHash = computeInitialMembersHash(c.listSortedIDs(shard))
	return settings
}

func (c *Cluster) listSortedIDs(shard int) (ids []raft.NodeID) {
	for _, member := range c.GetShardNodes(shard) {
		ids = append(ids, member.ID)
	}
	slices.Sort(ids)
	return ids
}

func computeInitialMembersHash(sortedIDs []raft.NodeID) raft.HistoryID {
	var encoded []byte
	for _, id := range sortedIDs {
		encoded = wire.AppendUint(encoded, id)
	}
	return raft.ComputeHistoryID(encoded)
}

func computeGeneratedInitialMembersHash(shard, count int) raft.HistoryID {
	ids := make([]raft.NodeID, count)
	for replica := range ids {
		ids[replica] = raft.NodeID(1 + shard*count + replica)
	}
	return computeInitialMembersHash(ids)
}

// HasGeneratedInitialMembers reports whether membersHash is that of shard in a generated cluster with c.ReplicaCount.
func (c *Cluster) HasGeneratedInitialMembers(shard int, membersHash raft.HistoryID) bool {
	return membersHash == computeGeneratedInitialMembersHash(shard, c.ReplicaCount)
}

// InferReplicaCount returns the number of initial members that gives shard membersHash, or 0 if it is unknown. The candidates are
// the IDs of a generated cluster, and the shard's lowest IDs, which are the initial members until one of them is removed.
func (c *Cluster) InferReplicaCount(shard int, membersHash raft.HistoryID) int {
	memberIDs := c.listSortedIDs(shard)
	for count := 1; count <= MaxReplicaCount; count++ {
		if computeGeneratedInitialMembersHash(shard, count) == membersHash || count <= len(memberIDs) && computeInitialMembersHash(memberIDs[:count]) == membersHash {
			return count
		}
	}
	return 0
}
