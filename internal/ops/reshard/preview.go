package reshard

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// draft is a plan that is being made, for a copy of the document.
type draft struct {
	document *configuration.Document
	plan     configuration.Plan
	// usages is nil if the plan was running already.
	usages *adminclient.SlotUsages
	// addShards gives document at least that number of shards.
	addShards func(shardCount int) error
}

// ListOwnedSlots returns the recorded slots of each shard.
func ListOwnedSlots(document *configuration.Document) (owned []slot.Set) {
	for _, shard := range document.Shards {
		owned = append(owned, shard.Slots)
	}
	return owned
}

// listFinalSlots returns the slots of each shard after the moves.
func (d *draft) listFinalSlots() []slot.Set {
	owned := ListOwnedSlots(d.document)
	for _, move := range d.plan.Moves {
		owned[move.SourceShard], owned[move.TargetShard] = owned[move.SourceShard].ComputeDifference(move.Slots), owned[move.TargetShard].ComputeUnion(move.Slots)
	}
	return owned
}

// listFinalLoads returns the load of each shard after the moves.
func (d *draft) listFinalLoads() (loads []float64) {
	for _, slots := range d.listFinalSlots() {
		loads = append(loads, d.usages.SumUsage(slots).ComputeLoad())
	}
	return loads
}

// describeMoves returns one line for each added or retired shard and each move, and the effect on the largest and the busiest shard.
func (d *draft) describeMoves() (lines []string) {
	for shard := d.plan.PreviousShardCount; shard < len(d.document.Shards); shard++ {
		var machines []string
		for _, node := range d.document.Shards[shard].Layout.Nodes {
			machines = append(machines, node.Machine)
		}
		lines = append(lines, fmt.Sprintf("would start shard %d on %v", shard, machines))
	}
	for _, move := range d.plan.Moves {
		usage := d.usages.SumUsage(move.Slots)
		lines = append(lines, fmt.Sprintf("would move %v: %.1f MiB, %.0f reads/s, %.0f writes/s", &move, float64(usage.Size)/mebibyte, usage.ReadRate, usage.WriteRate))
	}
	for shard := d.plan.ShardCount; shard < len(d.document.Shards); shard++ {
		lines = append(lines, fmt.Sprint("would retire shard ", shard))
	}
	return append(lines, "before: "+d.describePeaks(ListOwnedSlots(d.document)), "after:  "+d.describePeaks(d.listFinalSlots()))
}

func (d *draft) describePeaks(owned []slot.Set) string {
	largest, busiest := d.usages.SumUsage(nil), d.usages.SumUsage(nil)
	for _, slots := range owned {
		usage := d.usages.SumUsage(slots)
		if usage.Size > largest.Size {
			largest = usage
		}
		if usage.ComputeLoad() > busiest.ComputeLoad() {
			busiest = usage
		}
	}
	return fmt.Sprintf("the largest shard has %.1f MiB, and the busiest %.0f reads/s and %.0f writes/s", float64(largest.Size)/mebibyte, busiest.ReadRate, busiest.WriteRate)
}

// describeLeaderChanges returns one line for each shard whose preferred leader topology.SpreadLeaderLoad changes after the moves.
func (d *draft) describeLeaderChanges(leaderZone string) (lines []string) {
	var before []topology.Layout
	for _, shard := range d.document.Shards {
		before = append(before, shard.Layout)
	}
	after := slices.Clone(before)
	topology.SpreadLeaderLoad(after, leaderZone, d.listFinalLoads())
	for shard, layout := range after {
		if layout.PreferredLeader != before[shard].PreferredLeader {
			lines = append(lines, fmt.Sprintf("would move the leader of shard %d to %s", shard, layout.FindNode(layout.PreferredLeader).Machine))
		}
	}
	return lines
}
