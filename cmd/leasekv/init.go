package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func newInitCommand() *cobra.Command {
	var (
		location clusterFlags
		timeout  time.Duration
	)
	command := &cobra.Command{
		Use:   "init",
		Short: "Initialize a new cluster",
		Long: `Initialize a new cluster and wait until every shard holds a lease. Under leasekv machine,
it also starts the configuration group.

Every node must be running, and all members of a shard must be empty. Running init again
resumes an interrupted run and leaves initialized shards unchanged.

The cluster gets a new incarnation, which init writes into the cluster file. A machine that
already has one refuses, until leasekv machine reset. On a serving cluster, init only adds its
incarnation to a file that has none.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := location.loadCluster()
			if err != nil {
				return err
			}
			ctx, cancel := applyTimeout(command.Context(), timeout)
			defer cancel()
			client := adminclient.NewClient(cluster)
			client.SaveIncarnation = location.newIncarnationSaver(command)
			shardCount, err := client.InitializeCluster(ctx)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "initialized %d shards; %d were already initialized\n", shardCount, cluster.ShardCount-shardCount)
			if err := client.WaitUntilServing(ctx); err != nil {
				return err
			}
			if err := client.WaitForFeatureVersions(ctx); err != nil {
				return err
			}
			// A cluster whose members have changed may have delayed steps, which only leasekv adopt voids.
			if shardCount > 0 || cluster.SumRevisions() == 0 {
				if _, err := adoptNewCluster(ctx, command, client); err != nil && shardCount > 0 {
					return err
				} else if err != nil {
					command.PrintErrln(err)
				}
			}
			return location.addMissingIncarnation(ctx, command, client)
		},
	}
	location.registerFlags(command.Flags())
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "how long to wait for nodes and leases")
	return command
}
