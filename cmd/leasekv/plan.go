package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

func newLinePrinter(command *cobra.Command) func(string) {
	return func(line string) { fmt.Fprintln(command.OutOrStdout(), line) }
}

// formatCommand returns the command line without the flags that do not affect its goal.
func formatCommand(command *cobra.Command) string {
	words := strings.Fields(command.CommandPath())[1:]
	command.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"config", "data-dir", "seeds", "security-dir", "timeout", "parallel"}, flag.Name) {
			words = append(words, strings.TrimSuffix(fmt.Sprintf("--%s=%s", flag.Name, flag.Value), "=true"))
		}
	})
	return strings.Join(append(words, command.Flags().Args()...), " ")
}

func followRunningPlans(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, isSelected func(*configuration.Plan) bool) error {
	document, err := store.ReadDocument(ctx)
	if err != nil {
		return err
	}
	for _, plan := range document.ListRunningPlans() {
		if isSelected(plan) {
			err = errors.Join(err, reconciler.FollowPlan(ctx, store, plan.ID, newLinePrinter(command)))
		}
	}
	return err
}

// storeAction is the body of a command that needs the configuration group. document is current.
type storeAction func(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error

// newStoreCommand returns a subcommand of one that has called registerOperatorFlags.
func (f *operatorFlags) newStoreCommand(usage, description string, checkArguments cobra.PositionalArgs, action storeAction) *cobra.Command {
	return &cobra.Command{Use: usage, Short: description, Args: checkArguments, RunE: func(command *cobra.Command, _ []string) error {
		ctx, cancel := applyTimeout(command.Context(), f.timeout)
		defer cancel()
		client, err := f.loadClient()
		if err != nil {
			return err
		}
		store, err := adminclient.NewDocumentStore(client)
		if err != nil {
			_, discoveryErr := client.DiscoverCluster(ctx)
			return cmp.Or(discoveryErr, err)
		}
		document, err := store.ReadDocument(ctx)
		if err != nil {
			return err
		}
		return action(ctx, command, store, document)
	}}
}

func newPlanCommand() *cobra.Command {
	var f operatorFlags
	command := &cobra.Command{
		Use:   "plan",
		Short: "Show, follow and cancel the changes that the cluster carries out",
		Long:  "member, drain and setting store a plan in the configuration group. It continues when the command ends.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	f.registerFlags(command.PersistentFlags())
	command.PersistentFlags().DurationVar(&f.timeout, "timeout", time.Hour, "when to stop waiting")
	command.AddCommand(
		f.newStoreCommand("list", "Show the running plans, and the last that have ended", cobra.NoArgs, printPlans),
		f.newStoreCommand("wait [ID]", "Print the progress of one plan, or of all running ones, until the end", cobra.MaximumNArgs(1), waitForPlans),
		f.newStoreCommand("cancel [ID]", "End one plan, or all running ones, and remove their learners", cobra.MaximumNArgs(1), cancelPlans),
	)
	return command
}

func printPlans(_ context.Context, command *cobra.Command, _ *adminclient.DocumentStore, document *configuration.Document) error {
	table := newTable(command.OutOrStdout(), "PLAN\tSTATE\tSTEPS\tCOMMAND")
	for _, plan := range document.Plans {
		fmt.Fprintf(table, "%d\t%s\t%d/%d\t%s\n", plan.ID, plan.DescribeState(), plan.DoneCount, plan.StepCount, plan.Command)
	}
	return table.Flush()
}

// findNamedPlan returns nil if the command has no argument.
func findNamedPlan(command *cobra.Command, document *configuration.Document) (*configuration.Plan, error) {
	id, _ := strconv.ParseUint(command.Flags().Arg(0), 10, 64) // No plan has the ID 0.
	plan := document.FindPlan(id)
	if plan == nil && command.Flags().NArg() > 0 {
		return nil, fmt.Errorf("no plan has the ID %q: see leasekv plan list", command.Flags().Arg(0))
	}
	return plan, nil
}

func waitForPlans(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error {
	if plan, err := findNamedPlan(command, document); err != nil {
		return err
	} else if plan != nil {
		return reconciler.FollowPlan(ctx, store, plan.ID, newLinePrinter(command))
	}
	return followRunningPlans(ctx, command, store, func(*configuration.Plan) bool { return true })
}

func cancelPlans(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error {
	named, err := findNamedPlan(command, document)
	if err != nil {
		return err
	}
	if named != nil && named.HasEnded && !named.IsCancelled {
		return fmt.Errorf("plan %d has already ended", named.ID)
	}
	return reconciler.CancelPlans(ctx, store, func(plan *configuration.Plan) bool { return named == nil || plan.ID == named.ID }, newLinePrinter(command))
}
