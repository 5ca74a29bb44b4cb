package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

type transferFlags struct {
	clusterFlags
	shards        []int
	isAll         bool
	toNode        uint
	toMachine     string
	isToPreferred bool
	timeout       time.Duration
}

func newTransferCommand() *cobra.Command {
	var f transferFlags
	command := &cobra.Command{
		Use:   "transfer (--shard N | --all)",
		Short: "Move the leadership of shards",
		Long:  "Move the leadership of shards, and wait until the new leaders serve. Without a --to flag, each leader selects its successor.",
		Example: `  leasekv transfer --data-dir DIR --shard 3 --to-node 17
  leasekv transfer --data-dir DIR --all --to-machine m2`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := f.loadCluster()
			if err != nil {
				return err
			}
			transfers, err := f.planTransfers(command, cluster)
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeout(command.Context(), f.timeout)
			defer cancel()
			transfers, err = adminclient.NewClient(cluster).TransferLeaderships(ctx, transfers)
			for _, transfer := range transfers {
				fmt.Fprintf(command.OutOrStdout(), "shard %d: node %d -> node %d\n", transfer.Shard, transfer.From, transfer.To)
			}
			return err
		},
	}
	flags := command.Flags()
	f.registerFlags(flags)
	flags.IntSliceVar(&f.shards, "shard", nil, "comma-separated shard numbers")
	flags.BoolVar(&f.isAll, "all", false, "every shard that has a node matching the --to flag")
	flags.UintVar(&f.toNode, "to-node", 0, "`ID` of the new leader")
	flags.StringVar(&f.toMachine, "to-machine", "", "`NAME` of the new leaders' machine")
	flags.BoolVar(&f.isToPreferred, "to-preferred", false, "use preferred_leader from the cluster file")
	flags.DurationVar(&f.timeout, "timeout", 30*time.Second, "how long to wait for the new leaders")
	command.MarkFlagsOneRequired("shard", "all")
	command.MarkFlagsMutuallyExclusive("shard", "all")
	command.MarkFlagsMutuallyExclusive("to-node", "to-machine", "to-preferred")
	return command
}

// findTargets maps each shard that has a node matching the --to flag to that node.
func (f *transferFlags) findTargets(command *cobra.Command, cluster *topology.Cluster) (map[int]raft.NodeID, error) {
	targets := map[int]raft.NodeID{}
	switch {
	case command.Flags().Changed("to-node"):
		node, err := findNode(cluster, f.toNode)
		targets[node.Shard] = node.ID
		return targets, err
	case command.Flags().Changed("to-machine"):
		nodes, err := cluster.FindMachineNodes(f.toMachine)
		for _, node := range nodes {
			targets[node.Shard] = node.ID
		}
		return targets, err
	}
	for shard := range cluster.ShardCount {
		targets[shard] = raft.None
		if f.isToPreferred {
			targets[shard] = cluster.GetPreferredLeader(shard)
		}
	}
	return targets, nil
}

func (f *transferFlags) planTransfers(command *cobra.Command, cluster *topology.Cluster) ([]adminclient.Transfer, error) {
	targets, err := f.findTargets(command, cluster)
	if err != nil {
		return nil, err
	}
	for _, shard := range f.shards {
		if err := cluster.CheckShards(shard); err != nil {
			return nil, err
		}
		if _, found := targets[shard]; !found {
			return nil, fmt.Errorf("no node of shard %d matches --to-node or --to-machine", shard)
		}
	}
	var transfers []adminclient.Transfer
	for shard := range cluster.ShardCount {
		if target, found := targets[shard]; found && (f.isAll || slices.Contains(f.shards, shard)) {
			transfers = append(transfers, adminclient.Transfer{Shard: shard, To: target})
		}
	}
	return transfers, nil
}
