package configuration

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Shards are numbered without gaps, so a new one may take the number of a retired one. Its layouts
// and its epoch then exceed those of its predecessor, which replaces every hint and cursor of that.

// IsStarting is topology.Cluster.IsShardStarting.
func (s *Shard) IsStarting() bool { return s.SlotVersion == 0 && len(s.Slots) == 0 }

// GetInitialShardCount is that of topology.Cluster.
func (d *Document) GetInitialShardCount() int { return cmp.Or(d.InitialShardCount, len(d.Shards)) }

// AddShard appends a shard without slots. It sets the revision of layout.
func (d *Document) AddShard(layout topology.Layout) {
	d.InitialShardCount = d.GetInitialShardCount()
	d.Shards, d.LastShardID = append(d.Shards, Shard{}), max(d.LastShardID, layout.Shard)
	d.setStartingLayout(layout)
}

// ReplaceStartingShard retires a shard that has no slots yet, and starts it again with the new nodes of layout.
func (d *Document) ReplaceStartingShard(layout topology.Layout) {
	d.recordRetirement(d.Shards[layout.Shard])
	d.recordMachines(layout.Nodes)
	d.setStartingLayout(layout)
}

func (d *Document) setStartingLayout(layout topology.Layout) {
	d.RemovedNodes = slices.DeleteFunc(slices.Clone(d.RemovedNodes), func(removed topology.Node) bool { // Only a stopped node's ports are reused.
		return slices.ContainsFunc(layout.Nodes, func(node topology.Node) bool {
			return node.Host == removed.Host && slices.Contains(node.ListPorts(), removed.AdminPort)
		})
	})
	layout.Revision, layout.GroupEpoch = topology.Revision{Number: d.LastRetiredRevision + 1, LastNodeID: layout.GetLastNodeID()}, d.Revision.Epoch
	d.Shards[layout.Shard] = Shard{Layout: layout}
	d.recordNodeID(layout.GetLastNodeID())
}

// CountNeededShards returns the number of shards up to the last one with slots, and at least minCount.
func (d *Document) CountNeededShards(minCount int) int {
	count := len(d.Shards)
	for count > minCount && len(d.Shards[count-1].Slots) == 0 {
		count--
	}
	return count
}

// RetireShards drops the shards beyond CountNeededShards. No plan may have a move left.
func (d *Document) RetireShards(minCount int) {
	count := d.CountNeededShards(minCount)
	for _, shard := range d.Shards[count:] {
		d.recordRetirement(shard)
		for _, node := range shard.Layout.Nodes {
			isEmptied := slices.ContainsFunc(d.ListRunningPlans(), func(plan *Plan) bool { return plan.EmptiedMachine == node.Machine })
			if !isEmptied && !node.IsLearner && !slices.Contains(d.SpareMachines, node.Machine) {
				d.SpareMachines = append(d.SpareMachines, node.Machine)
			}
		}
	}
	d.InitialShardCount, d.Shards = d.GetInitialShardCount(), d.Shards[:count]
}

func (d *Document) recordRetirement(shard Shard) {
	for _, plan := range d.ListRunningPlans() {
		plan.RemoveChange(shard.Layout.Shard)
	}
	// A delayed step may still commit the next revision.
	d.LastRetiredRevision = max(d.LastRetiredRevision, shard.Layout.Revision.Number+1)
	d.LastRetiredEpoch = max(d.LastRetiredEpoch, shard.FoundingEpoch)
	d.RemovedNodes = append(d.RemovedNodes, shard.Layout.Nodes...)
}

// RemoveSpareMachine keeps repairs and new shards from the named machine while it has no nodes.
func (d *Document) RemoveSpareMachine(name string) {
	d.SpareMachines = slices.DeleteFunc(d.SpareMachines, func(spare string) bool { return spare == name })
}

// GetFoundingHistory returns the history of the FoundingEpoch of shard.
func (d *Document) GetFoundingHistory(shard *Shard) raft.History {
	return raft.History{Origin: d.Incarnation, EpochID: raft.ComputeHistoryID(fmt.Appendf(nil, "%d/%d", shard.Layout.GetLastNodeID(), shard.FoundingEpoch))}
}
