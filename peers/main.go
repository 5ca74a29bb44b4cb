// Command peers runs Valkey Cluster and etcd in the shape of a leasekv cluster, on loopback, and
// sends the bench's checked load to etcd. README.md describes the comparison.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/console"
)

func main() {
	// The first signal cancels the command's context, and the second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := &cobra.Command{Use: "peers", Short: "Run other stores for a comparison with leasekv", SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(newValkeyCommand(), newEtcdCommand(), newEtcdBenchCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func newValkeyCommand() *cobra.Command {
	system := &valkey{}
	command := newClusterCommand("valkey", "valkey-server", system)
	command.Short = "Run a Valkey Cluster in the foreground; load it with leasekv bench"
	command.Flags().StringVar(&system.syncPolicy, "appendfsync", "everysec", "everysec or always")
	return command
}

func newEtcdCommand() *cobra.Command {
	system := &etcd{}
	command := newClusterCommand("etcd", "etcd", system)
	command.Short = "Run one etcd cluster for each shard in the foreground; load them with etcd-bench"
	command.Flags().IntVar(&system.processorCount, "gomaxprocs", 0, "GOMAXPROCS of each member (default: 4, or more if there are few shards)")
	return command
}

func newClusterCommand(name, program string, system system) *cobra.Command {
	var c cluster
	command := &cobra.Command{
		Use: name + " --data-dir DIR [-- further server arguments]",
		RunE: func(command *cobra.Command, arguments []string) error {
			c.extraArguments = arguments
			return c.runServers(command.Context(), system, command.OutOrStdout())
		},
	}
	c.registerFlags(command.Flags())
	command.Flags().StringVar(&c.program, "program", program, "path of the server, or its name on PATH")
	command.Flags().StringVar(&c.dataDirectory, "data-dir", "", "directory to create for the data; it is deleted at the end")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

func newEtcdBenchCommand() *cobra.Command {
	var shape layout
	command := &cobra.Command{Use: "etcd-bench", Short: "Send the load of leasekv bench to the clusters of the etcd command", Args: cobra.NoArgs}
	shape.registerFlags(command.Flags())
	settings := console.BindFlags(command.Flags())
	cobra.CheckErr(command.Flags().MarkHidden("driver"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		store, err := connectEtcd(command.Context(), shape, settings.Options.ValueSize == 0)
		if err != nil {
			return err
		}
		defer store.closeClients()
		settings.Options.Store, settings.Options.Driver, settings.Options.Addresses = store, bench.DriverClient, nil
		return settings.RunLoad(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}
