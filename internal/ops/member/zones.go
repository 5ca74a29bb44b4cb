package member

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// SetZone records the zone of the named machine in the layouts of its shards. It moves no node.
func (p *Plan) SetZone(name, zone string) error {
	nodes, err := p.cluster.FindMachineNodes(name)
	for _, node := range nodes {
		p.targets[node.Shard].FindNode(node.ID).Zone = zone
		// A cluster knows one zone for each machine, so it cannot tell which shards an interrupted command has reached.
		p.needsRevision[node.Shard], p.changedZones[name] = true, zone
	}
	return err
}

// SpreadZones moves voters of the shards that cannot lose some zone to other zones, as far as their running machines permit.
func (p *Plan) SpreadZones() error {
	if _, err := p.cluster.FindZoneNodes(p.cluster.LeaderZone); err != nil && p.cluster.LeaderZone != "" {
		return fmt.Errorf("leader_zone: %w", err)
	}
	p.ResumeChanges()
	for shard := range p.targets {
		for counts := p.countZoneVoters(shard); counts.ComputeDeficit() > 0; counts = p.countZoneVoters(shard) {
			allocator := p.newAllocator()
			source := p.findSurplusVoter(allocator, shard)
			machine, found := p.chooseReplacement(allocator, source, p.listRunningMachines(), func(machine topology.Machine) bool {
				return counts[machine.Zone]+1 < counts[source.Zone]
			})
			if !found && p.AcceptsZoneRisk {
				break
			} else if !found {
				return fmt.Errorf("shard %d: %w; no other zone has a running machine that can take a voter: add one with member grow", shard, counts.CheckZoneLoss())
			}
			if err := p.placeNode(shard, machine, source.ID); err != nil {
				return err
			}
		}
		if err := p.moveIntoLeaderZone(shard); err != nil {
			return err
		}
	}
	return nil
}

// moveIntoLeaderZone gives shard a voter in the leader zone, if it has none and a machine there runs.
func (p *Plan) moveIntoLeaderZone(shard int) error {
	if p.cluster.LeaderZone == "" || p.countZoneVoters(shard)[p.cluster.LeaderZone] > 0 {
		return nil
	}
	allocator := p.newAllocator()
	source := p.findSurplusVoter(allocator, shard)
	if machine, found := p.findDestination(allocator, source, p.selectLeaderZone(p.listRunningMachines()), routeIndirect); found {
		return p.moveNode(source, machine)
	}
	return nil
}

// findSurplusVoter returns the voter of shard on the fullest machine of its largest zone.
func (p *Plan) findSurplusVoter(allocator topology.Allocator, shard int) topology.Node {
	counts := p.countZoneVoters(shard)
	return slices.MaxFunc(p.targets[shard].Nodes, func(a, b topology.Node) int {
		return cmp.Or(counts[a.Zone]-counts[b.Zone], allocator.NodeCounts[a.Machine]-allocator.NodeCounts[b.Machine])
	})
}

func (p *Plan) isLastInLeaderZone(node topology.Node) bool {
	return node.Zone != "" && node.Zone == p.cluster.LeaderZone && p.countZoneVoters(node.Shard)[node.Zone] == 1
}

func (p *Plan) selectLeaderZone(machines []topology.Machine) []topology.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(machine topology.Machine) bool { return machine.Zone != p.cluster.LeaderZone })
}

func (p *Plan) countZoneVoters(shard int) topology.ZoneCounts {
	return topology.CountZoneVoters(p.targets[shard].Nodes)
}

// isResultSafe reports whether the shard of source depends no more on one zone once a node in zone has replaced source.
func (p *Plan) isResultSafe(source topology.Node, zone string) bool {
	before := p.countZoneVoters(source.Shard)
	return before.AddVoters(zone, 1).AddVoters(source.Zone, -1).ComputeDeficit() <= before.ComputeDeficit()
}

// isDirectMoveSafe also examines the time in which both source and its replacement vote.
func (p *Plan) isDirectMoveSafe(source topology.Node, zone string) bool {
	before := p.countZoneVoters(source.Shard)
	return p.isResultSafe(source, zone) && isStepSafe(before, before.AddVoters(zone, 1))
}

func isStepSafe(before, after topology.ZoneCounts) bool {
	return before.ComputeDeficit() > 0 || after.ComputeDeficit() == 0
}

// findIntermediateMachine returns a machine through which source reaches destination in two safe replacements.
// In a 2-2-1 shard, a direct replacement within a zone of two passes through 3-2-1; this passes twice through 2-2-2.
func (p *Plan) findIntermediateMachine(allocator topology.Allocator, source topology.Node, destination topology.Machine) (topology.Machine, bool) {
	others := p.countZoneVoters(source.Shard).AddVoters(source.Zone, -1)
	if others.AddVoters(destination.Zone, 1).ComputeDeficit() > 0 {
		return topology.Machine{}, false
	}
	return p.chooseReplacement(allocator, source, p.listRunningMachines(), func(machine topology.Machine) bool {
		return machine.Name != destination.Name && p.isDirectMoveSafe(source, machine.Zone) &&
			others.AddVoters(machine.Zone, 1).AddVoters(destination.Zone, 1).ComputeDeficit() == 0
	})
}

// checkZones returns a topology.ErrZoneRisk if a shard that can lose any zone cannot after one of steps, or if steps leave it worse off.
func checkZones(current topology.Layout, steps []step) error {
	first, last := countRemainingVoters(current), countRemainingVoters(steps[len(steps)-1].layout)
	if slices.ContainsFunc(steps, func(next step) bool { return next.changesVoters }) && last.ComputeDeficit() > first.ComputeDeficit() {
		return fmt.Errorf("shard %d: after this change, %w; choose another zone, or give --accept-zone-risk", current.Shard, last.CheckZoneLoss())
	}
	before := topology.CountZoneVoters(current.Nodes)
	for _, next := range steps {
		after := topology.CountZoneVoters(next.layout.Nodes)
		if next.changesVoters && !isStepSafe(before, after) {
			return fmt.Errorf("shard %d: from the step %q until the next one, %w; a spare running machine in the shard's smallest zone avoids that step, and --accept-zone-risk permits it",
				current.Shard, next.description, after.CheckZoneLoss())
		}
		before = after
	}
	return nil
}

// countRemainingVoters omits the voters whose replacements vote already.
func countRemainingVoters(layout topology.Layout) topology.ZoneCounts {
	layout.Nodes = slices.DeleteFunc(slices.Clone(layout.Nodes), func(node topology.Node) bool { return node.IsLearner })
	removeReplacedNodes(&layout)
	return topology.CountZoneVoters(layout.Nodes)
}
