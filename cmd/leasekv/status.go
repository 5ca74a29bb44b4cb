package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func newStatusCommand() *cobra.Command {
	var (
		location                       clusterFlags
		isJSON, showsNodes, isWatching bool
		interval                       time.Duration
	)
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the leader, lease and members of every shard",
		Long:  "Show the leader, lease and members of every shard.\nThe exit status is 1 if a shard is not serving, or has too few caught-up voters to commit writes.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := location.loadCluster()
			if err != nil {
				return err
			}
			if isWatching {
				return watchStatus(command.Context(), command.OutOrStdout(), adminclient.NewClient(cluster), interval)
			}
			status := adminclient.NewClient(cluster).GetClusterStatus(command.Context())
			switch output := command.OutOrStdout(); {
			case isJSON:
				err = printJSON(output, status)
			case showsNodes:
				err = printNodeTable(output, status)
			default:
				err = printShardTable(output, status)
			}
			if !isJSON {
				for _, warning := range status.ListRollbackWarnings() {
					fmt.Fprintln(command.OutOrStdout(), "warning:", warning)
				}
			}
			return cmp.Or(err, status.CheckServing(), status.CheckCommitting())
		},
	}
	location.registerFlags(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print the full status of every node as JSON")
	command.Flags().BoolVar(&showsNodes, "nodes", false, "print one row per node instead of one per shard")
	command.Flags().BoolVar(&isWatching, "watch", false, "refresh until interrupted, with replication lag and load")
	command.Flags().DurationVar(&interval, "interval", 2*time.Second, "time between the refreshes of --watch")
	command.MarkFlagsMutuallyExclusive("watch", "json")
	command.MarkFlagsMutuallyExclusive("watch", "nodes")
	return command
}

func printShardTable(output io.Writer, status adminclient.ClusterStatus) error {
	table := newTable(output, "SHARD\tLEADER\tMACHINE\tADDRESS\tTERM\tLEASE\tCOMMIT\tKEYS\tSTATE")
	for _, shard := range status.Shards {
		columns := "-\t-\t-\t-\t-\t-\t-"
		if leader := shard.FindLeaderMember(); leader != nil {
			replica := leader.Status.Replica
			columns = fmt.Sprintf("%d\t%s\t%s\t%d\t%v\t%d\t%d", leader.ID, leader.Machine, leader.Address,
				replica.Term, replica.LeaseRemaining.Round(time.Millisecond), replica.CommitIndex, replica.KeyCount)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\n", shard.Shard, columns, cmp.Or(shard.DescribeProblems(), "ok"))
	}
	return table.Flush()
}

func printNodeTable(output io.Writer, status adminclient.ClusterStatus) error {
	table := newTable(output, "NODE\tSHARD\tMACHINE\tADDRESS\tPID\tTERM\tAPPLIED\tKEYS\tFEATURES\tROLE")
	for _, shard := range status.Shards {
		for _, member := range shard.Members {
			columns := "-\t-\t-\t-\t-\tunreachable (" + member.Error + ")"
			if member.Status != nil {
				replica := member.Status.Replica
				role := replica.Role
				if replica.IsRecovering {
					role += ", recovering (" + replica.RecoveryCause + ")"
				} else if shard.CheckCaughtUp(member.ID) != nil {
					role += ", not caught up"
				}
				columns = fmt.Sprintf("%d\t%d\t%d\t%d\t%d/%d\t%s", member.Status.ProcessID, replica.Term, replica.AppliedIndex, replica.KeyCount,
					replica.FeatureVersion, replica.SupportedFeatureVersion, role)
			}
			fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\n", member.ID, shard.Shard, member.Machine, member.Address, columns)
		}
	}
	return table.Flush()
}
