package member

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A shard that a plan adds can start only with all of its nodes, and has no log that could change its members before that.
// It has no data either, so it starts again with new nodes instead.

// canReplaceStartingShard requires a running plan, because that has verified that the shard has no slots. document may be nil.
func canReplaceStartingShard(document *configuration.Document, shard int) bool {
	if document == nil || document.FindShard(shard) == nil {
		return false
	}
	plan := document.FindSlotPlan()
	return document.FindShard(shard).IsStarting() && plan != nil && !plan.IsCancelled
}

// renewStartingShards returns, for each starting shard whose members the plan changes, a layout of new nodes on the target's machines.
func (p *Plan) renewStartingShards(document *configuration.Document) map[int]topology.Layout {
	layouts, lastID := map[int]topology.Layout{}, p.lastNodeID
	for _, target := range p.targets {
		lastID = max(lastID, target.GetLastNodeID())
	}
	for shard, target := range p.targets {
		if !canReplaceStartingShard(document, shard) || configuration.HasReached(p.cluster.GetLayout(shard), target) {
			continue
		}
		layout := topology.Layout{Shard: shard}
		for replica, node := range target.Nodes {
			if lastID++; node.ID == target.PreferredLeader {
				layout.PreferredLeader = lastID
			}
			if _, isMember := p.cluster.FindNode(node.ID); isMember { // Its process still has the ports.
				node.ClientPort, node.PeerPort, node.AdminPort = p.allocatePort(node.Host), p.allocatePort(node.Host), p.allocatePort(node.Host)
			}
			node.ID, node.Replica, node.Replaces = lastID, replica, raft.None
			layout.Nodes = append(layout.Nodes, node)
		}
		layouts[shard] = layout
	}
	return layouts
}
