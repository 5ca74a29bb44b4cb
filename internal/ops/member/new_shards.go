package member

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// ShardPlacement holds the constraints on the nodes of new shards.
type ShardPlacement struct {
	// BasePort, unless 0, and AcceptsZoneRisk are those of Plan.
	BasePort        int
	AcceptsZoneRisk bool
}

// PlaceShards returns the layouts that bring the client's cluster to shardCount shards, on the machines that respond. client must have a document.
func (s ShardPlacement) PlaceShards(ctx context.Context, client *adminclient.Client, shardCount int) ([]topology.Layout, error) {
	cluster, listenHosts := client.GetCluster(), (&Operator{client: client}).fetchListenHosts(ctx)
	p := NewPlan(cluster)
	p.BasePort, p.isRunning = cmp.Or(s.BasePort, p.BasePort), func(node topology.Node) bool {
		_, hasResponded := listenHosts[node.Machine]
		return hasResponded
	}
	p.reserveResources(client.GetDocument())
	p.reserveBoundPorts = newBoundPortReserver(ctx, p, client)
	machines := slices.Clone(p.listRunningMachines())
	for _, machine := range listRunningSpareMachines(ctx, client) {
		machines, listenHosts[machine.Name] = append(machines, machine), machine.ListenHost
	}
	voterCount, allocator := client.GetDocument().ComputeVoterCount(), p.newAllocator()
	if len(machines) < voterCount {
		return nil, fmt.Errorf("a new shard needs %d running machines, and %d respond", voterCount, len(machines))
	}
	for shard := cluster.ShardCount; shard < shardCount; shard++ {
		layout := topology.Layout{Shard: shard}
		for replica := range voterCount {
			machine, _ := allocator.ChooseMachine(machines, shard, layout.Nodes, voterCount) // There are enough machines.
			machine.ListenHost = listenHosts[machine.Name]
			allocator.NodeCounts[machine.Name]++
			p.lastNodeID++
			node := p.newNode(p.lastNodeID, shard, machine)
			node.IsDrained = isMachineDrained(client.GetDocument(), machine.Name)
			if node.Replica = replica; node.AdminPort > math.MaxUint16 {
				return nil, fmt.Errorf("host %s has no free ports from %d on for shard %d", machine.Host, p.BasePort, shard)
			}
			layout.Nodes = append(layout.Nodes, node)
		}
		if err := topology.CountZoneVoters(layout.Nodes).CheckZoneLoss(); err != nil && !s.AcceptsZoneRisk {
			return nil, fmt.Errorf("shard %d: %w; start machines in the other zones, or give --accept-zone-risk", shard, err)
		}
		p.targets = append(p.targets, layout)
	}
	return p.targets[cluster.ShardCount:], topology.SpreadLeaders(p.targets, cluster.LeaderZone, true)
}

// listRunningSpareMachines returns those of the document's spare machines that have no nodes, and whose supervisor reports.
func listRunningSpareMachines(ctx context.Context, client *adminclient.Client) []topology.Machine {
	cluster := client.GetCluster()
	names := slices.DeleteFunc(slices.Clone(client.GetDocument().SpareMachines), func(name string) bool { return topology.HasMachine(cluster.Nodes, name) })
	names = client.FindReportingMachines(ctx, names)
	return slices.DeleteFunc(slices.Clone(cluster.Machines), func(machine topology.Machine) bool { return !slices.Contains(names, machine.Name) })
}
