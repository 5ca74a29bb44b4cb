// Package member changes the members and the leaders of a running cluster. A Plan computes the
// layout that each shard should have, and an Operator reaches it in steps that each keep a quorum.
// All progress is in the shards' logs, so an interrupted change resumes from any host.
package member

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Plan holds a target layout for each shard. A new plan changes nothing.
type Plan struct {
	// BasePort is the lowest port of a new node. It defaults to the lowest port in the cluster.
	BasePort int
	// KeepsLeaders changes a preferred leader only if it is drained or removed, which saves transfers. It is
	// off because the leaders then become uneven. Turn it on if they were placed on purpose (journal/switches.md).
	KeepsLeaders bool

	cluster *topology.Cluster
	targets []topology.Layout
	// lastNodeID bounds the IDs that any shard had before this plan.
	lastNodeID raft.NodeID
	usedPorts  map[endpoint]bool
	// isRunning takes a node of cluster.
	isRunning func(node topology.Node) bool
	// getFormerVoterShards, unless nil, returns the shard of each recently removed voter.
	getFormerVoterShards func() map[raft.NodeID]int
}

type endpoint struct {
	host string
	port int
}

// NewPlan returns a plan for cluster, whose layouts must be current.
func NewPlan(cluster *topology.Cluster) *Plan {
	p := &Plan{BasePort: math.MaxUint16, cluster: cluster, usedPorts: map[endpoint]bool{}, isRunning: func(topology.Node) bool { return true }}
	for shard := range cluster.ShardCount {
		p.targets = append(p.targets, cluster.GetLayout(shard))
		p.lastNodeID = max(p.lastNodeID, p.targets[shard].GetLastNodeID())
	}
	for _, node := range cluster.Nodes {
		for _, port := range node.ListPorts() {
			p.BasePort, p.usedPorts[endpoint{topology.NormalizeHost(node.Host), port}] = min(p.BasePort, port), true
		}
	}
	return p
}

// ResolveMachine completes a machine of the cluster from its name. A new machine needs a Host.
func (p *Plan) ResolveMachine(machine topology.Machine) (topology.Machine, error) {
	index := slices.IndexFunc(p.cluster.Machines, func(known topology.Machine) bool { return known.Name == machine.Name })
	switch {
	case index >= 0 && (machine.Host == "" || machine.Host == p.cluster.Machines[index].Host):
		return p.resolveListenHost(p.cluster.Machines[index], machine.ListenHost)
	case machine.Host == "":
		return machine, fmt.Errorf("machine %q is new, so it must be given as NAME=HOST", machine.Name)
	case len(p.cluster.GetMachineNodes(machine.Name)) > 0:
		return machine, fmt.Errorf("machine %s has nodes on host %s, so host %s needs another name", machine.Name, p.cluster.Machines[index].Host, machine.Host)
	}
	return machine, nil
}

// resolveListenHost applies listenHost to a machine without nodes. A machine with voters keeps its own,
// because one command may name both such machines and new ones.
func (p *Plan) resolveListenHost(machine topology.Machine, listenHost string) (topology.Machine, error) {
	nodes := p.cluster.GetMachineNodes(machine.Name)
	if listenHost == "" || listenHost == machine.ListenHost || slices.ContainsFunc(nodes, func(node topology.Node) bool { return !node.IsLearner }) {
		return machine, nil
	}
	if len(nodes) > 0 {
		return machine, fmt.Errorf("machine %s has learners with the listen host %q: run member cancel before changing it to %q", machine.Name, machine.ListenHost, listenHost)
	}
	machine.ListenHost = listenHost
	return machine, nil
}

// ResumeChanges completes the changes that have begun: it promotes learners and removes the nodes that they replace.
func (p *Plan) ResumeChanges() {
	for shard := range p.targets {
		for index := range p.targets[shard].Nodes {
			p.targets[shard].Nodes[index].IsLearner = false
		}
		removeReplacedNodes(&p.targets[shard])
	}
}

// CancelChanges removes the learners. A replacement that votes already is completed instead,
// unless it is down and the node that it replaces runs.
func (p *Plan) CancelChanges() {
	for shard := range p.targets {
		p.targets[shard].Nodes = slices.DeleteFunc(p.targets[shard].Nodes, func(node topology.Node) bool { return node.IsLearner || p.isFailedReplacement(node) })
		removeReplacedNodes(&p.targets[shard])
	}
}

func (p *Plan) isFailedReplacement(node topology.Node) bool {
	replaced, found := p.cluster.FindNode(node.Replaces)
	return found && !p.isRunning(node) && p.isRunning(replaced)
}

func removeReplacedNodes(layout *topology.Layout) {
	for _, node := range slices.Clone(layout.Nodes) {
		removeNode(layout, node.Replaces)
	}
}

func removeNode(layout *topology.Layout, id raft.NodeID) {
	layout.Nodes = slices.DeleteFunc(layout.Nodes, func(node topology.Node) bool { return node.ID == id })
}

// AddNode gives shard one more voter, on machine.
func (p *Plan) AddNode(shard int, machine topology.Machine) error {
	p.ResumeChanges()
	if slices.ContainsFunc(p.cluster.GetShardNodes(shard), func(node topology.Node) bool {
		return node.Machine == machine.Name && (node.IsLearner || p.isLatestAddition(node))
	}) {
		return nil
	}
	if len(p.targets[shard].Nodes) >= topology.MaxReplicaCount {
		return fmt.Errorf("shard %d has %d voters, which is the limit", shard, len(p.targets[shard].Nodes))
	}
	return p.placeNode(shard, machine, raft.None)
}

// isLatestAddition reports whether node is the last that a command has added to its shard.
func (p *Plan) isLatestAddition(node topology.Node) bool {
	layout := p.cluster.GetLayout(node.Shard)
	return layout.Revision.Number > 0 && node.ID == layout.GetLastNodeID() && int(node.ID) > p.cluster.ShardCount*p.cluster.ReplicaCount
}

// findFormerShard returns the shard whose log records the removal of the voter id. The numbering of nodes has gaps, so it proves nothing.
func (p *Plan) findFormerShard(id raft.NodeID) (shard int, found bool) {
	if _, isMember := p.cluster.FindNode(id); isMember || p.getFormerVoterShards == nil {
		return 0, false
	}
	shard, found = p.getFormerVoterShards()[id]
	return shard, found
}

// RemoveNode removes a voter or a learner, unless an earlier command has done so.
func (p *Plan) RemoveNode(id raft.NodeID) error {
	if _, wasRemoved := p.findFormerShard(id); wasRemoved {
		return nil
	}
	node, err := p.findNode(id)
	if err == nil {
		removeNode(&p.targets[node.Shard], id)
	}
	return err
}

// ReplaceNode replaces a node by a new one on machine, unless its replacement has begun already.
func (p *Plan) ReplaceNode(id raft.NodeID, machine topology.Machine) error {
	if shard, wasRemoved := p.findFormerShard(id); wasRemoved && slices.ContainsFunc(p.cluster.GetShardNodes(shard), func(node topology.Node) bool {
		return node.Machine == machine.Name && p.isLatestAddition(node)
	}) {
		p.ResumeChanges()
		return nil
	}
	node, err := p.findNode(id)
	if err != nil {
		return err
	}
	for _, other := range p.targets[node.Shard].Nodes {
		if other.Replaces == id && other.Machine != machine.Name {
			return fmt.Errorf("node %d on machine %s is already replacing node %d: resume or cancel that change first", other.ID, other.Machine, id)
		}
	}
	if p.ResumeChanges(); p.targets[node.Shard].FindNode(id) == nil {
		return nil
	}
	return p.placeNode(node.Shard, machine, id)
}

func (p *Plan) findNode(id raft.NodeID) (topology.Node, error) {
	node, found := p.cluster.FindNode(id)
	if !found {
		return node, fmt.Errorf("node %d is not a member of any shard", id)
	}
	return node, nil
}

// MoveMachine replaces each node of the source machine by one on the destination with the fewest
// nodes that does not hold its shard. No destinations means all machines that have running nodes.
func (p *Plan) MoveMachine(source string, destinations []topology.Machine) error {
	if !slices.Contains(p.cluster.GetMachineNames(), source) {
		_, err := p.cluster.FindMachineNodes(source)
		return err
	}
	p.ResumeChanges()
	if len(destinations) == 0 {
		counts := p.countNodes()
		destinations = slices.DeleteFunc(slices.Clone(p.cluster.Machines), func(machine topology.Machine) bool {
			return counts[machine.Name] == 0 || !slices.ContainsFunc(p.cluster.GetMachineNodes(machine.Name), p.isRunning)
		})
	}
	for _, node := range p.cluster.GetMachineNodes(source) {
		if p.targets[node.Shard].FindNode(node.ID) == nil {
			continue
		}
		machine, found := p.findDestination(node.Shard, destinations, p.countNodes())
		if !found {
			return fmt.Errorf("node %d cannot move: every destination has a node of shard %d or is down, and a machine may hold only one", node.ID, node.Shard)
		}
		if err := p.placeNode(node.Shard, machine, node.ID); err != nil {
			return err
		}
	}
	return nil
}

// GrowCluster moves nodes to machines until no move makes the node counts more even. Each move
// takes a node from the fullest machine, and among those from the shard that has moved least.
func (p *Plan) GrowCluster(machines []topology.Machine) error {
	p.ResumeChanges()
	moveCounts := make([]int, len(p.targets))
	for {
		counts := p.countNodes()
		var source topology.Node
		var destination topology.Machine
		for _, node := range p.cluster.Nodes {
			machine, found := p.findDestination(node.Shard, machines, counts)
			if !found || counts[node.Machine]-counts[machine.Name] < 2 || node.IsLearner || p.targets[node.Shard].FindNode(node.ID) == nil {
				continue
			}
			if source.ID == raft.None || cmp.Or(counts[source.Machine]-counts[node.Machine], moveCounts[node.Shard]-moveCounts[source.Shard]) < 0 {
				source, destination = node, machine
			}
		}
		if source.ID == raft.None {
			return nil
		}
		moveCounts[source.Shard]++
		if err := p.placeNode(source.Shard, destination, source.ID); err != nil {
			return err
		}
	}
}

// DrainMachine sets whether the nodes of the named machine are drained.
func (p *Plan) DrainMachine(name string, isDrained bool) error {
	nodes, err := p.cluster.FindMachineNodes(name)
	for _, node := range nodes {
		p.targets[node.Shard].FindNode(node.ID).IsDrained = isDrained
	}
	return err
}

func (p *Plan) countNodes() map[string]int {
	counts := map[string]int{}
	for _, target := range p.targets {
		for _, node := range target.Nodes {
			counts[node.Machine]++
		}
	}
	return counts
}

func (p *Plan) findDestination(shard int, machines []topology.Machine, counts map[string]int) (best topology.Machine, found bool) {
	for _, machine := range machines {
		if (!found || counts[machine.Name] < counts[best.Name]) && !p.hasShard(machine.Name, shard) {
			best, found = machine, true
		}
	}
	return best, found
}

// hasShard includes the nodes that the plan removes, because they exist until their replacements vote.
func (p *Plan) hasShard(machine string, shard int) bool {
	isOnMachine := func(node topology.Node) bool { return node.Machine == machine }
	return slices.ContainsFunc(p.targets[shard].Nodes, isOnMachine) || slices.ContainsFunc(p.cluster.GetShardNodes(shard), isOnMachine)
}

// placeNode adds a node to the target of shard, instead of the node replaced unless that is raft.None.
func (p *Plan) placeNode(shard int, machine topology.Machine, replaced raft.NodeID) error {
	if p.hasShard(machine.Name, shard) {
		return fmt.Errorf("machine %s already has a node of shard %d: a machine may hold only one, so that it never has a majority", machine.Name, shard)
	}
	target := &p.targets[shard]
	// Each shard draws from its own residue class, so concurrent commands cannot choose the same ID.
	id := max(p.lastNodeID, target.GetLastNodeID()) + 1
	for int(id-1)%len(p.targets) != shard {
		id++
	}
	removeNode(target, replaced)
	if node, found := p.cluster.FindNode(replaced); found && node.IsLearner {
		replaced = node.Replaces
	}
	target.Nodes = append(target.Nodes, topology.Node{
		ID: id, Shard: shard, Machine: machine.Name, Host: machine.Host, ListenHost: machine.ListenHost, Zone: machine.Zone, Replaces: replaced,
		ClientPort: p.allocatePort(machine.Host), PeerPort: p.allocatePort(machine.Host), AdminPort: p.allocatePort(machine.Host),
		IsDrained: slices.ContainsFunc(p.cluster.GetMachineNodes(machine.Name), func(node topology.Node) bool { return node.IsDrained }),
	})
	return nil
}

func (p *Plan) allocatePort(host string) int {
	host, port := topology.NormalizeHost(host), p.BasePort
	for p.usedPorts[endpoint{host, port}] || p.cluster.IsMachinePort(port) {
		port++
	}
	p.usedPorts[endpoint{host, port}] = true
	return port
}

// listSteps chooses the preferred leaders, validates the targets, and returns the steps of each shard.
func (p *Plan) listSteps() ([][]step, error) {
	if err := spreadLeaders(p.targets, p.KeepsLeaders); err != nil {
		return nil, err
	}
	steps := make([][]step, len(p.targets))
	for shard, target := range p.targets {
		if steps[shard] = computeSteps(p.cluster.GetLayout(shard), target); len(steps[shard]) == 0 {
			continue
		}
		if err := p.cluster.ValidateChange(steps[shard][len(steps[shard])-1].layout); err != nil {
			return nil, err
		}
	}
	return steps, nil
}
