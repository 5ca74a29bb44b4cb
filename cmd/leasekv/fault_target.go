package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// nodeSelector is a group of flags that selects the union of some nodes.
type nodeSelector struct {
	ids          []uint
	leaderShards []int
	machines     []string
	zones        []string
}

func (s *nodeSelector) registerFlags(flags *pflag.FlagSet, prefix, subject string) {
	flags.UintSliceVar(&s.ids, prefix+"node", nil, subject+" the nodes with these `IDS`")
	flags.IntSliceVar(&s.leaderShards, prefix+"leader", nil, subject+" the current leaders of these `SHARDS`")
	flags.StringSliceVar(&s.machines, prefix+"machine", nil, subject+" all nodes of the machines with these `NAMES`")
	flags.StringSliceVar(&s.zones, prefix+"zone", nil, subject+" all nodes of these `ZONES`")
}

// selectMachines returns the machines of nodes that were selected as a whole. Their faults include their gateways.
func (s *nodeSelector) selectMachines(nodes []topology.Node, isAll bool) (names []string) {
	for _, node := range nodes {
		if (isAll || slices.Contains(s.machines, node.Machine) || slices.Contains(s.zones, node.Zone)) && !slices.Contains(names, node.Machine) {
			names = append(names, node.Machine)
		}
	}
	return names
}

// selectNodes returns the nodes in order of ID, or none if no flag was given.
func (s *nodeSelector) selectNodes(ctx context.Context, client *adminclient.Client) ([]topology.Node, error) {
	cluster := client.GetCluster()
	var nodes []topology.Node
	var failures []error
	for _, id := range s.ids {
		node, err := findNode(cluster, id)
		nodes, failures = append(nodes, node), append(failures, err)
	}
	for _, name := range s.machines {
		machineNodes, err := cluster.FindMachineNodes(name)
		nodes, failures = append(nodes, machineNodes...), append(failures, err)
	}
	for _, zone := range s.zones {
		zoneNodes, err := cluster.FindZoneNodes(zone)
		nodes, failures = append(nodes, zoneNodes...), append(failures, err)
	}
	for _, shard := range s.leaderShards {
		if err := cluster.CheckShards(shard); err != nil {
			return nil, err
		}
		leader, err := client.FindLeader(ctx, shard)
		nodes, failures = append(nodes, leader), append(failures, err)
	}
	slices.SortFunc(nodes, func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(nodes), errors.Join(failures...)
}
