package backup

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// listFencedIDs returns admin.EpochStart.Fenced for the fenced members. It is empty if one of them runs a
// release that stores no generation and rejects the field.
func listFencedIDs(fenced []Member) (ids []raft.NodeID) {
	for _, member := range fenced {
		if member.Inventory.Status.SupportedFeatureVersion < raft.FeatureVersionRegistry {
			return nil
		}
		ids = append(ids, member.Node.ID)
	}
	return ids
}
