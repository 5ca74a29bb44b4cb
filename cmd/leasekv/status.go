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
		location                                     clusterFlags
		isJSON, showsNodes, showsHotKeys, isWatching bool
		interval                                     time.Duration
	)
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every shard, and the machines at fault",
		Long: `Show the leader and the health of every shard. Standard error gets a summary: the machines at
fault, and the zones and machines that the cluster can lose right now.
The exit status is 1 if a shard has no serving leader, cannot commit writes, or admits no user.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := location.loadClient()
			if err != nil {
				return err
			}
			ctx, output := command.Context(), command.OutOrStdout()
			if isWatching {
				return watchStatus(ctx, output, client, interval)
			}
			if showsHotKeys {
				return printHotKeys(ctx, output, client, isJSON)
			}
			status := client.QueryHealth(ctx, client.GetClusterStatus)
			switch {
			case isJSON:
				err = printStatusJSON(output, status)
			case showsNodes:
				err = cmp.Or(printNodeTable(output, status), printRollbackWarnings(output, status))
			default:
				err = cmp.Or(printShardTable(output, status), printRollbackWarnings(output, status), printHealthSummary(command.ErrOrStderr(), status))
			}
			return cmp.Or(err, status.CheckAvailable(), status.CheckUsersAdmitted())
		},
	}
	location.registerFlags(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print the full status of every node as JSON")
	command.Flags().BoolVar(&showsNodes, "nodes", false, "print one row per node instead of one per shard")
	command.Flags().BoolVar(&showsHotKeys, "hot-keys", false, "print the most used keys of the last 10 s instead; needs the role admin")
	command.Flags().BoolVar(&isWatching, "watch", false, "refresh until interrupted, with replication lag, load and latency")
	command.Flags().DurationVar(&interval, "interval", 2*time.Second, "time between the refreshes of --watch")
	command.MarkFlagsMutuallyExclusive("watch", "json")
	command.MarkFlagsMutuallyExclusive("watch", "nodes", "hot-keys")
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
		fmt.Fprintf(table, "%d\t%s\t%s\n", shard.Shard, columns, cmp.Or(shard.DescribeHealth(), "ok"))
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
