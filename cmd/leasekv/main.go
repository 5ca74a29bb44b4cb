// Command leasekv runs and operates a sharded key-value cluster whose leaders answer
// linearizable reads from a lease. This package holds only flags and output.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/supervisor"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "leasekv",
		Short:         "A sharded Raft key-value cluster with linearizable lease reads",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(),
		newLocalCommand(),
		newMachineCommand(),
		newNodeCommand(),
		newConfigCommand(),
		newCertsCommand(),
		newUserCommand(),
		newInitCommand(),
		newStatusCommand(),
		newTransferCommand(),
		newDrainCommand(),
		newRestartCommand(),
		newMemberCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newRecoverCommand(),
		newFaultCommand(),
		newChaosCommand(),
		newCheckCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	return root
}

func main() {
	// The first signal cancels the command's context, and the second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			fmt.Fprintln(os.Stderr, supervisor.ErrorPrefix+line)
		}
		os.Exit(1)
	}
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
