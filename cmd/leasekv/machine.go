package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func cancelOnReload(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR2)
	go func() {
		<-signals
		cancel(supervisor.ErrReload)
	}()
	return ctx
}

// checkIdentityDirectory refuses an --identity-dir that would be rolled back with the data. As in runNodeWithIdentity, the
// default causes only a warning, because a user whose home directory holds the data must start after an upgrade.
func checkIdentityDirectory(command *cobra.Command, options supervisor.Options) error {
	path, err := identityfile.GetPath(options.IdentityDirectory, "", "")
	if err != nil || options.IdentityDirectory == identityfile.NoDirectory {
		return nil //nolint:nilerr // The nodes report a missing home directory.
	}
	if err = checkOutsideDirectory(path.GetDirectory(), string(options.Directory)); err != nil && options.IdentityDirectory != "" {
		return fmt.Errorf("--identity-dir: %w", err)
	} else if err != nil {
		newLogger(command).Warn("the identity file cannot reveal an outdated or unmounted data volume: set --identity-dir", "cause", err)
	}
	return nil
}

func newMachineCommand() *cobra.Command {
	var (
		options           supervisor.Options
		clusterFile, name string
	)
	command := &cobra.Command{
		Use:   "machine --config FILE --name NAME --data-dir DIR",
		Short: "Run all nodes of one machine",
		Long: `Run all nodes and the gateway of one machine, in the foreground, and restart those that exit.

A line that starts with "ready" is printed once each of them has loaded its data.
A new cluster serves only after leasekv init. Nodes that leasekv member adds to this machine or
removes from it are started and stopped, without a change of the cluster file.

On SIGUSR2 it stops its nodes and executes the installed binary, while its gateway keeps serving.`,
		Example: "  leasekv machine --config /etc/leasekv/cluster.toml --name db1 --data-dir /var/lib/leasekv",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			options.OnReady = func(cluster *topology.Cluster) {
				fmt.Fprintf(command.OutOrStdout(), supervisor.ReadyPrefix+": machine %s runs %d nodes\n", name, len(cluster.GetMachineNodes(name)))
			}
			if err := completeSupervisorOptions(command, &options); err != nil {
				return err
			}
			if err := checkIdentityDirectory(command, options); err != nil {
				return err
			}
			ctx := cancelOnReload(command.Context())
			err := supervisor.RunMachine(ctx, options, clusterFile, name)
			// execve would discard a stop signal that this program has handled.
			if errors.Is(context.Cause(ctx), supervisor.ErrReload) && !restoreStopSignals() {
				// execve resets a handled signal to its default action, which would end the process until the new Go runtime has started.
				signal.Ignore(syscall.SIGUSR2)
				return supervisor.ExecuteSupervisor(options.Executable)
			}
			return err
		},
	}
	registerSupervisorFlags(command, &options)
	command.Flags().StringVar(&clusterFile, "config", "", "cluster `FILE`")
	command.Flags().StringVar(&name, "name", "", "`NAME` of this machine in the cluster file")
	command.Flags().BoolVar(&options.IsJoining, "join", false, "this machine is not in the cluster file: wait for leasekv member to assign it nodes")
	command.Flags().BoolVar(&options.IsShardCountConfirmed, "confirm-shard-count", false, confirmShardCountUsage)
	registerIdentityFlag(command.Flags(), &options.IdentityDirectory)
	command.AddCommand(newMachineResetCommand())
	registerRecoverFlag(command.Flags(), &options.RecoveryID)
	markFlagsRequired(command, "config", "name")
	return command
}
