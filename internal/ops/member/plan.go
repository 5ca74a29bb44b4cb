// Package member changes the members and the leaders of a running cluster. A Plan computes the
// layout that each shard should have, and an Operator reaches it in steps that each keep a quorum.
// With a configuration group, the command stores the plan there, and the reconciler makes the steps.
// All progress is in the shards' logs, so an interrupted change resumes from any host.
package member

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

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
	// AcceptsZoneRisk permits steps after which a shard cannot survive the loss of every zone. It is off because that loss
	// would stop the shard. Turn it on to replace a machine when no spare one permits a safe route (journal/zones.md).
	AcceptsZoneRisk bool

	cluster  *topology.Cluster
	hasZones bool
	targets  []topology.Layout
	// intermediateNodes holds, for each shard, the lists of nodes that it passes through before its target.
	intermediateNodes map[int][][]topology.Node
	// needsRevision holds the shards that get a step even if they seem to have their target.
	needsRevision   map[int]bool
	runningMachines []topology.Machine
	// These record the arguments of SetZone, MoveMachine and DrainMachine.
	changedZones   map[string]string
	emptiedMachine string
	drainedMachine string
	isDrained      bool
	// retiringMachines are being emptied by running plans.
	retiringMachines []string
	// lastNodeID bounds the IDs that any shard had before this plan.
	lastNodeID raft.NodeID
	usedPorts  map[endpoint]bool
	// reserveBoundPorts, unless nil, precedes each choice of a port. It adds those of removed nodes that still run to usedPorts.
	reserveBoundPorts func()
	// stoppedNodes are the removed nodes that reserveBoundPorts has not found running.
	stoppedNodes []topology.Node
	// capacity limits the machines that the plan chooses itself. It is nil in the plans of commands.
	capacity *capacity
	// isRunning takes a node of cluster.
	isRunning func(node topology.Node) bool
	// isImpairedReplacement, unless nil, takes a node of cluster.
	isImpairedReplacement func(node topology.Node) bool
	// getFormerVoterShards, unless nil, returns the shard of each recently removed voter.
	getFormerVoterShards func() map[raft.NodeID]int
}

type endpoint struct {
	host string
	port int
}

// NewPlan returns a plan for cluster, whose layouts must be current.
func NewPlan(cluster *topology.Cluster) *Plan {
	p := &Plan{BasePort: math.MaxUint16, cluster: cluster, usedPorts: map[endpoint]bool{}, changedZones: map[string]string{}, isRunning: func(topology.Node) bool { return true }}
	p.hasZones, p.intermediateNodes, p.needsRevision = topology.HasZones(cluster.Machines), map[int][][]topology.Node{}, map[int]bool{}
	for shard := range cluster.ShardCount {
		p.targets = append(p.targets, cluster.GetLayout(shard))
		p.lastNodeID = max(p.lastNodeID, p.targets[shard].GetLastNodeID())
	}
	for _, node := range cluster.Nodes {
		p.BasePort = min(p.BasePort, slices.Min(node.ListPorts()))
	}
	p.reservePorts(cluster.Nodes)
	return p
}

func (p *Plan) reservePorts(nodes []topology.Node) {
	for _, node := range nodes {
		for _, port := range node.ListPorts() {
			p.usedPorts[endpoint{topology.NormalizeHost(node.Host), port}] = true
		}
	}
}

// ResolveMachine completes a machine of the cluster from its name. A new machine needs a Host, and a Zone if the cluster has zones.
func (p *Plan) ResolveMachine(machine topology.Machine) (topology.Machine, error) {
	known, isKnown := p.cluster.FindMachine(machine.Name)
	hasNodes := len(p.cluster.GetMachineNodes(machine.Name)) > 0
	isSameHost := isKnown && (machine.Host == "" || machine.Host == known.Host)
	if isSameHost {
		machine.Zone = cmp.Or(machine.Zone, known.Zone)
	}
	switch {
	case !isSameHost && machine.Host == "":
		return machine, fmt.Errorf("machine %q is new, so it must be given as NAME=HOST", machine.Name)
	case !isSameHost && hasNodes:
		return machine, fmt.Errorf("machine %s has nodes on host %s, so host %s needs another name", machine.Name, known.Host, machine.Host)
	case hasNodes && machine.Zone != known.Zone:
		return machine, fmt.Errorf("machine %s is in zone %s, not %s; leasekv member zone changes that", machine.Name, topology.FormatZone(known.Zone), machine.Zone)
	case p.hasZones && machine.Zone == "" && !hasNodes:
		return machine, fmt.Errorf("machine %s needs a zone, as NAME=HOST@ZONE; the zones are %s", machine.Name, strings.Join(p.cluster.ListZones(), ", "))
	case !p.hasZones && machine.Zone != "":
		return machine, fmt.Errorf("machine %s has zone %s, but the cluster has no zones: assign them with leasekv member zone first", machine.Name, machine.Zone)
	case isSameHost:
		known.Zone = machine.Zone
		return p.resolveListenHost(known, machine.ListenHost)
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
		resumeChanges(&p.targets[shard])
	}
}

func resumeChanges(layout *topology.Layout) {
	for index := range layout.Nodes {
		layout.Nodes[index].IsLearner = false
	}
	removeReplacedNodes(layout)
}

// CancelChanges removes the learners. A replacement that votes already is completed instead, unless it is less
// healthy than the node that it replaces. So is one that runs, if that node has been removed.
func (p *Plan) CancelChanges() {
	for shard := range p.targets {
		cancelChanges(&p.targets[shard], func(node topology.Node) bool {
			return p.isRunning(node) && (p.isImpairedReplacement == nil || !p.isImpairedReplacement(node))
		})
	}
}

func cancelChanges(layout *topology.Layout, isRunning func(topology.Node) bool) {
	layout.Nodes = slices.DeleteFunc(slices.Clone(layout.Nodes), func(node topology.Node) bool {
		replaced := layout.FindNode(node.Replaces)
		if node.IsLearner {
			return node.Replaces == raft.None || replaced != nil || !isRunning(node)
		}
		return replaced != nil && !isRunning(node) && isRunning(*replaced)
	})
	resumeChanges(layout)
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
	return layout.Revision.Number > 0 && node.ID == layout.GetLastNodeID() && int(node.ID) > p.cluster.GetInitialShardCount()*p.cluster.ReplicaCount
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
	return p.moveNode(node, machine)
}

func (p *Plan) findNode(id raft.NodeID) (topology.Node, error) {
	node, found := p.cluster.FindNode(id)
	if !found {
		return node, fmt.Errorf("node %d is not a member of any shard", id)
	}
	return node, nil
}

// DrainMachine sets whether the nodes of the named machine are drained.
func (p *Plan) DrainMachine(name string, isDrained bool) error {
	p.drainedMachine, p.isDrained = name, isDrained
	nodes, err := findDrainedNodes(p.cluster, name)
	for _, node := range nodes {
		p.targets[node.Shard].FindNode(node.ID).IsDrained = isDrained
	}
	return err
}

// findDrainedNodes accepts a machine without nodes if cluster lists it, because an upgrade drains every machine.
func findDrainedNodes(cluster *topology.Cluster, name string) ([]topology.Node, error) {
	if _, isListed := cluster.FindMachine(name); isListed {
		return cluster.GetMachineNodes(name), nil
	}
	return cluster.FindMachineNodes(name)
}

// hasShard includes the nodes that the plan removes, because they exist until their replacements vote.
func (p *Plan) hasShard(machine string, shard int) bool {
	return topology.HasMachine(p.targets[shard].Nodes, machine) || topology.HasMachine(p.cluster.GetShardNodes(shard), machine)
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
	added := p.newNode(id, shard, machine)
	added.Replaces = replaced
	p.capacity.reserveNode(shard, machine.Host)
	target.Nodes = append(target.Nodes, added)
	return nil
}

func (p *Plan) newNode(id raft.NodeID, shard int, machine topology.Machine) topology.Node {
	return topology.Node{
		ID: id, Shard: shard, Machine: machine.Name, Host: machine.Host, ListenHost: machine.ListenHost, Zone: machine.Zone,
		ClientPort: p.allocatePort(machine.Host), PeerPort: p.allocatePort(machine.Host), AdminPort: p.allocatePort(machine.Host),
		IsDrained: slices.ContainsFunc(p.cluster.GetMachineNodes(machine.Name), func(node topology.Node) bool { return node.IsDrained }),
	}
}

func (p *Plan) allocatePort(host string) int {
	if p.reserveBoundPorts != nil {
		p.reserveBoundPorts()
	}
	host, port := topology.NormalizeHost(host), p.BasePort
	for p.usedPorts[endpoint{host, port}] || p.cluster.IsMachinePort(port) {
		port++
	}
	p.usedPorts[endpoint{host, port}] = true
	return port
}

// listSteps chooses the preferred leaders, validates the targets, and returns the steps of each shard.
func (p *Plan) listSteps() ([][]step, error) {
	if err := topology.SpreadLeaders(p.targets, p.cluster.LeaderZone, p.KeepsLeaders); err != nil {
		return nil, err
	}
	steps := make([][]step, len(p.targets))
	for shard := range p.targets {
		if steps[shard] = p.computeShardSteps(shard); len(steps[shard]) == 0 {
			continue
		}
		if err := p.cluster.ValidateChange(steps[shard][len(steps[shard])-1].layout); err != nil {
			return nil, err
		}
		if err := checkZones(p.cluster.GetLayout(shard), steps[shard]); err != nil && !p.AcceptsZoneRisk {
			return nil, fmt.Errorf("refused, and nothing was changed: %w", err)
		}
	}
	return steps, nil
}

func (p *Plan) computeShardSteps(shard int) (steps []step) {
	current, target := p.cluster.GetLayout(shard), p.targets[shard]
	for _, nodes := range append(p.intermediateNodes[shard], target.Nodes) {
		if steps = append(steps, computeSteps(current, topology.Layout{Nodes: nodes, PreferredLeader: target.PreferredLeader})...); len(steps) > 0 {
			current = steps[len(steps)-1].layout
		}
	}
	if p.needsRevision[shard] {
		if len(steps) == 0 {
			steps = []step{{layout: current.GetNextRevision()}}
		}
		steps[0].description = zoneStepDescription
	}
	return steps
}
