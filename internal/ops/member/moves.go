package member

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// route says how a node can reach a machine. A lower value is better.
type route int

const (
	routeDirect route = iota
	// routeIndirect needs findIntermediateMachine.
	routeIndirect
	// routeUnsafeStep depends on one zone while both nodes vote, and routeUnsafeResult also afterwards.
	routeUnsafeStep
	routeUnsafeResult
)

func (p *Plan) findRoute(allocator topology.Allocator, source topology.Node, destination topology.Machine) route {
	if !p.hasZones && destination.Zone == "" || p.isDirectMoveSafe(source, destination.Zone) {
		return routeDirect
	}
	if !p.isResultSafe(source, destination.Zone) {
		return routeUnsafeResult
	}
	if _, found := p.findIntermediateMachine(allocator, source, destination); found {
		return routeIndirect
	}
	return routeUnsafeStep
}

// MoveMachine replaces each node of the source machine by one on the destination that the allocator chooses among
// those with the best route. No destinations means all machines that have running nodes.
func (p *Plan) MoveMachine(source string, destinations []topology.Machine) error {
	if !slices.Contains(p.cluster.GetMachineNames(), source) {
		_, err := p.cluster.FindMachineNodes(source)
		return err
	}
	p.ResumeChanges()
	p.emptiedMachine = source
	if len(destinations) == 0 {
		destinations = p.listRunningMachines()
	}
	p.addRunningMachines(destinations)
	for _, node := range p.cluster.GetMachineNodes(source) {
		if p.targets[node.Shard].FindNode(node.ID) == nil {
			continue
		}
		var machine topology.Machine
		allocator, found := p.newAllocator(), false
		if p.isLastInLeaderZone(node) {
			machine, found = p.findDestination(allocator, node, p.selectLeaderZone(destinations), routeIndirect)
		}
		for worst := routeDirect; !found && worst <= routeUnsafeResult; worst++ {
			machine, found = p.findDestination(allocator, node, destinations, worst)
		}
		if !found {
			return fmt.Errorf("node %d cannot move: every destination has a node of shard %d or is down, and a machine may hold only one", node.ID, node.Shard)
		}
		if err := p.moveNode(node, machine); err != nil {
			return err
		}
	}
	return nil
}

// GrowCluster moves nodes to machines until no move that the zones permit makes the node counts more even.
// It fails if that leaves one of machines empty.
func (p *Plan) GrowCluster(machines []topology.Machine) error {
	p.ResumeChanges()
	p.addRunningMachines(machines)
	worst := routeIndirect
	if p.AcceptsZoneRisk {
		worst = routeUnsafeStep
	}
	moveCounts := make([]int, len(p.targets))
	for {
		source, destination := p.findGrowthMove(machines, moveCounts, worst)
		if source.ID == raft.None {
			return p.checkEmptyMachines(machines, moveCounts)
		}
		moveCounts[source.Shard]++
		if err := p.moveNode(source, destination); err != nil {
			return err
		}
	}
}

// findGrowthMove prefers the fullest source, then the emptiest destination, the best route, and the shard that has moved least.
func (p *Plan) findGrowthMove(machines []topology.Machine, moveCounts []int, worst route) (source topology.Node, destination topology.Machine) {
	allocator := p.newAllocator()
	counts := allocator.NodeCounts
	var bestRank []int
	for _, node := range p.cluster.Nodes {
		if counts[node.Machine] < counts[source.Machine] || node.IsLearner || p.targets[node.Shard].FindNode(node.ID) == nil {
			continue
		}
		machine, found := p.findDestination(allocator, node, machines, worst)
		if !found || counts[node.Machine]-counts[machine.Name] < 2 || machine.Zone != node.Zone && p.isLastInLeaderZone(node) {
			continue
		}
		rank := []int{-counts[node.Machine], counts[machine.Name], int(p.findRoute(allocator, node, machine)), moveCounts[node.Shard]}
		if bestRank == nil || slices.Compare(rank, bestRank) < 0 {
			source, destination, bestRank = node, machine, rank
		}
	}
	return source, destination
}

// checkEmptyMachines returns a topology.ErrZoneRisk if only the zones keep one of machines from receiving a node.
func (p *Plan) checkEmptyMachines(machines []topology.Machine, moveCounts []int) error {
	counts := p.newAllocator().NodeCounts
	empty := slices.DeleteFunc(slices.Clone(machines), func(machine topology.Machine) bool { return counts[machine.Name] > 0 })
	if source, machine := p.findGrowthMove(empty, moveCounts, routeUnsafeStep); source.ID != raft.None {
		return fmt.Errorf("machine %s can receive no node: while a node of shard %d and its replacement both vote, %w; grow other zones in the same command, or give --accept-zone-risk",
			machine.Name, source.Shard, p.countZoneVoters(source.Shard).AddVoters(machine.Zone, 1).CheckZoneLoss())
	}
	return nil
}

// moveNode replaces source by a node on destination. listSteps refuses the result if no route is safe.
func (p *Plan) moveNode(source topology.Node, destination topology.Machine) error {
	allocator, shard, replaced := p.newAllocator(), source.Shard, source.ID
	if !source.IsLearner && p.findRoute(allocator, source, destination) == routeIndirect {
		intermediate, _ := p.findIntermediateMachine(allocator, source, destination)
		if err := p.placeNode(shard, intermediate, replaced); err != nil {
			return err
		}
		replaced = p.targets[shard].GetLastNodeID()
		p.intermediateNodes[shard] = append(p.intermediateNodes[shard], slices.Clone(p.targets[shard].Nodes))
	}
	return p.placeNode(shard, destination, replaced)
}

func (p *Plan) newAllocator() topology.Allocator {
	counts := map[string]int{}
	for _, target := range p.targets {
		for _, node := range target.Nodes {
			counts[node.Machine]++
		}
	}
	return topology.Allocator{LeaderZone: p.cluster.LeaderZone, NodeCounts: counts}
}

// listRunningMachines returns the machines that had running and remaining nodes at the first call, and those of addRunningMachines.
func (p *Plan) listRunningMachines() []topology.Machine {
	if p.runningMachines == nil {
		counts := p.newAllocator().NodeCounts
		p.runningMachines = slices.DeleteFunc(slices.Clone(p.cluster.Machines), func(machine topology.Machine) bool {
			return counts[machine.Name] == 0 || slices.Contains(p.retiringMachines, machine.Name) ||
				!slices.ContainsFunc(p.cluster.GetMachineNodes(machine.Name), p.isRunning)
		})
	}
	return p.runningMachines
}

// addRunningMachines lets the destinations of a command serve as intermediate machines before they have nodes.
func (p *Plan) addRunningMachines(machines []topology.Machine) {
	for _, machine := range machines {
		if p.hasZones && !slices.Contains(p.listRunningMachines(), machine) {
			p.runningMachines = append(p.runningMachines, machine)
		}
	}
}

func (p *Plan) findDestination(allocator topology.Allocator, source topology.Node, machines []topology.Machine, worst route) (topology.Machine, bool) {
	return p.chooseReplacement(allocator, source, machines, func(machine topology.Machine) bool { return p.findRoute(allocator, source, machine) <= worst })
}

// chooseReplacement returns the best of the permitted machines for a node that replaces source.
func (p *Plan) chooseReplacement(allocator topology.Allocator, source topology.Node, machines []topology.Machine, isPermitted func(topology.Machine) bool) (topology.Machine, bool) {
	candidates := slices.DeleteFunc(slices.Clone(machines), func(machine topology.Machine) bool {
		return p.hasShard(machine.Name, source.Shard) || !p.capacity.canHold(source.Shard, machine) || !isPermitted(machine)
	})
	nodes := p.targets[source.Shard].Nodes
	others := slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return node.ID == source.ID })
	return allocator.ChooseMachine(candidates, source.Shard, others, len(nodes))
}
