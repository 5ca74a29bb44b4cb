package configuration

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// groupNodeIDOffset precedes the IDs of the group's nodes, so that they leave no gaps among those of the shards.
const groupNodeIDOffset = 1_000_000_000

// IsGroupNode reports whether id belongs to the configuration group.
func IsGroupNode(id raft.NodeID) bool { return id > groupNodeIDOffset }

// listUsedMachines returns the machines that hold a voter of a shard.
func (d *Document) listUsedMachines() []topology.Machine {
	isUsed := map[string]bool{}
	for _, shard := range d.Shards {
		for _, node := range shard.Layout.Nodes {
			isUsed[node.Machine] = isUsed[node.Machine] || !node.IsLearner
		}
	}
	return slices.DeleteFunc(slices.Clone(d.Machines), func(machine topology.Machine) bool { return !isUsed[machine.Name] })
}

// ComputeVoterCount returns replica_count, or more if every shard has more voters, so that the group or a new shard tolerates as many failures as the cluster.
func (d *Document) ComputeVoterCount() int {
	size := topology.MaxReplicaCount
	for _, shard := range d.Shards {
		size = min(size, shard.Layout.CountVoters())
	}
	replicaCount, _ := strconv.Atoi(d.ListSettings(false)["replica_count"]) // BuildCluster reports an invalid one.
	return max(size, replicaCount)
}

// ComputeGroupSize returns the number of voters that the group has once all machines run.
func (d *Document) ComputeGroupSize() int {
	return min(d.ComputeVoterCount(), len(d.listUsedMachines()))
}

// placeGroup replaces the group by a new one on the machines that isRunning accepts. It avoids the ports of the present one, which may still run.
func (d *Document) placeGroup(isRunning func(machine string) bool) error {
	candidates := slices.DeleteFunc(d.listUsedMachines(), func(machine topology.Machine) bool { return !isRunning(machine.Name) })
	var group topology.Layout
	for size := max(1, min(d.ComputeVoterCount(), len(candidates))); len(group.Nodes) < size; {
		node, err := d.newGroupNode(candidates, group.Nodes, size, raft.NodeID(groupNodeIDOffset+1+len(group.Nodes)), 0)
		if err != nil {
			return err
		}
		group.Nodes = append(group.Nodes, node)
	}
	group.PreferredLeader = group.Nodes[0].ID
	d.Group = group
	return nil
}

// PlanGroupChange returns the next change that keeps the group on the machines of the shards, with their size and spread
// over the zones. It returns nil if there is none that the running machines permit. basePort is that of Plan.
func (d *Document) PlanGroupChange(isRunning func(machine string) bool, basePort int) *Change {
	used, size := d.listUsedMachines(), d.ComputeVoterCount()
	candidates := slices.DeleteFunc(slices.Clone(used), func(machine topology.Machine) bool {
		return topology.HasMachine(d.Group.Nodes, machine.Name) || !isRunning(machine.Name)
	})
	nodes := slices.DeleteFunc(slices.Clone(d.Group.Nodes), func(node topology.Node) bool { return node.IsLearner })
	zoneCounts := topology.CountZoneVoters(nodes)
	index := slices.IndexFunc(nodes, func(node topology.Node) bool { return !slices.Contains(used, *d.FindMachine(node.Machine)) })
	isOptional := index < 0 && len(nodes) >= size
	if isOptional {
		index = slices.Index(nodes, slices.MaxFunc(nodes, func(a, b topology.Node) int { return zoneCounts[a.Zone] - zoneCounts[b.Zone] }))
	}
	others, replaced := nodes, raft.None
	if index >= 0 {
		others, replaced = slices.Delete(slices.Clone(nodes), index, index+1), nodes[index].ID
	}
	added, err := d.newGroupNode(candidates, others, size, d.Group.GetLastNodeID()+1, basePort)
	added.Replaces = replaced
	switch {
	case isOptional && (err != nil || topology.CountZoneVoters(append(others, added)).ComputeDeficit() >= zoneCounts.ComputeDeficit()):
	case err == nil && (isOptional || len(others) < size):
		nodes = append(others, added)
	case len(others) >= min(size, 2):
		nodes = others
	}
	if target := (topology.Layout{Nodes: nodes}); !HasReached(d.Group, target) {
		return &Change{Shard: GroupShard, Targets: []topology.Layout{target}}
	}
	if slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Zone != d.FindMachine(node.Machine).Zone }) {
		return &Change{Shard: GroupShard}
	}
	return nil
}

// newGroupNode returns a node without a client port. Its ClientPort repeats AdminPort, because layouts need one.
func (d *Document) newGroupNode(candidates []topology.Machine, others []topology.Node, size int, id raft.NodeID, basePort int) (topology.Node, error) {
	machine, found := topology.Allocator{}.ChooseMachine(candidates, 0, others, size)
	if !found {
		return topology.Node{}, errors.New("no running machine can take a node of the configuration group")
	}
	cluster, err := d.BuildCluster()
	if err != nil {
		return topology.Node{}, err
	}
	ports := listFreePorts(cluster, append(d.ListPossibleNodes(), others...), machine.Host, basePort)
	if len(ports) < groupPortCount {
		return topology.Node{}, fmt.Errorf("host %s has no free ports for the configuration group", machine.Host)
	}
	return topology.Node{
		ID: id, Replica: len(others), Machine: machine.Name, Host: machine.Host, ListenHost: machine.ListenHost, Zone: machine.Zone,
		PeerPort: ports[0], AdminPort: ports[1], ClientPort: ports[1],
	}, nil
}

const groupPortCount = 2

// Without a basePort, listFreePorts prefers the highest free ports of the range that the cluster has had since its generation, which firewalls
// already admit. On a host with several machines, that range extends to the first gateway port, to leave space for monitor ports.
func listFreePorts(cluster *topology.Cluster, nodes []topology.Node, host string, basePort int) (ports []int) {
	nodeCount, isUsed, lowest := cluster.GetInitialShardCount()*cluster.ReplicaCount, map[int]bool{}, math.MaxUint16
	for _, node := range nodes {
		for _, port := range node.ListPorts() {
			lowest, isUsed[port] = min(lowest, port), isUsed[port] || topology.NormalizeHost(node.Host) == topology.NormalizeHost(host)
		}
	}
	first, count := cmp.Or(cluster.MonitorPort, lowest+(topology.PortsPerNode-1)*nodeCount), nodeCount
	if topology.IsLoopback(host) || countHostMachines(cluster, host) > 1 {
		count = max(count, topology.MinMonitorPortGap)
	}
	if basePort != 0 {
		first, count = basePort, 0
	}
	for offset := 0; len(ports) < groupPortCount && offset < math.MaxUint16; offset++ {
		port := first + offset
		if offset < count {
			port = first + count - 1 - offset
		}
		if !isUsed[port] && !isMachinePort(cluster, host, port) && (basePort == 0 || !cluster.IsMachinePort(port)) && port <= math.MaxUint16 {
			ports = append(ports, port)
		}
	}
	return ports
}
