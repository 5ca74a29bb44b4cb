// Command leasekv runs and operates a sharded key-value cluster whose leaders answer
// linearizable reads from a lease. This package holds only flags and output.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/logqueue"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "leasekv",
		Short: "A sharded Raft key-value cluster with linearizable lease reads",
		Example: `  leasekv demo                                 # check an installation
  leasekv local --data-dir /var/tmp/leasekv    # then connect with redis-cli -c -p 7000`,
		Version:           adminapi.DescribeBuild(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: validateFlags,
	}
	root.SetVersionTemplate("leasekv {{.Version}}\n")
	root.SetFlagErrorFunc(describeFlagError)
	addCommandGroup(root, "Run a cluster:", newDemoCommand(), newLocalCommand(), newConfigCommand(), newMachineCommand(), newNodeCommand(), newGatewayCommand(), newInitCommand(), newAdoptCommand())
	addCommandGroup(root, "Operate it:", newStatusCommand(), newTransferCommand(), newDrainCommand(), newRestartCommand(), newMemberCommand(), newShardCommand(),
		newSettingCommand(), newPlanCommand(), newCertsCommand(), newUserCommand())
	addCommandGroup(root, "Load and protect its data:", newImportCommand(), newExportCommand(), newFeedCommand(), newBackupCommand(), newArchiveCommand(),
		newRestoreCommand(), newRecoverCommand(), newMarkRestoredCommand())
	addCommandGroup(root, "Test it:", newBenchCommand(), newFaultCommand(), newChaosCommand(), newCheckCommand())
	root.AddCommand(newVersionCommand(), newGroupNodeCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// validateFlags anticipates cobra's own validation, whose errors do not refer to --help.
func validateFlags(command *cobra.Command, _ []string) error {
	if err := cmp.Or(command.ValidateRequiredFlags(), command.ValidateFlagGroups()); err != nil {
		return describeFlagError(command, err)
	}
	return nil
}

func describeFlagError(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
}

// init keeps main on the main thread.
func init() { runtime.LockOSThread() }

// restoreStopSignals makes SIGTERM, SIGHUP and SIGINT end the process again, and reports whether one has already arrived.
// It cancels the command's context.
var restoreStopSignals func() (hasArrived bool)

func main() {
	// The first signal cancels the command's context. Only SIGINT then ends the process: the others
	// arrive twice in ordinary use, such as SIGTERM from both a process manager and the supervisor.
	repeatableSignals := []os.Signal{syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		repeatableSignals = append(repeatableSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), append(repeatableSignals, syscall.SIGINT)...)
	receivedSignals := make(chan os.Signal, 1)
	signal.Notify(receivedSignals, repeatableSignals...)
	context.AfterFunc(ctx, stop)
	restoreStopSignals = func() bool {
		isCancelled := ctx.Err() != nil
		stop()
		signal.Stop(receivedSignals) // It waits for the delivery of signals that the runtime has queued.
		return isCancelled || len(receivedSignals) > 0
	}
	go func() { os.Exit(executeRootCommand(ctx)) }()
	supervisor.ServeMainThread()
}

func executeRootCommand(ctx context.Context) (exitStatus int) {
	const logFlushTimeout = time.Second
	root := newRootCommand()
	command, _, _ := root.Find(os.Args[1:]) // ExecuteContext reports an unknown command.
	if command.Name() != "status" {
		// A closed output must not interrupt a server or a change of the cluster. It does end status --watch.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	if slices.Contains([]string{"node", supervisor.GroupNodeCommand, "gateway", "machine", "local"}, command.Name()) {
		output := logqueue.NewWriter(os.Stderr)
		defer output.WaitUntilEmpty(logFlushTimeout)
		root.SetErr(output)
	}
	err := root.ExecuteContext(adminclient.WithCommandLine(ctx, describeCommandLine(os.Args[1:])))
	if err == nil {
		return 0
	}
	for line := range strings.FieldsFuncSeq(err.Error(), func(character rune) bool { return character == '\n' }) {
		root.PrintErrln(supervisor.ErrorPrefix + line)
	}
	return 1
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
