package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

func newAdoptCommand() *cobra.Command {
	var (
		location clusterFlags
		timeout  time.Duration
	)
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Give an upgraded cluster its configuration group",
		Long: `Start the configuration group of a cluster that an earlier release has created, while it serves.
Every machine must run leasekv machine of this release. Running adopt again resumes it.`,
		Example: "  leasekv adopt --config cluster.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := applyTimeout(command.Context(), timeout)
			defer cancel()
			client, err := location.loadClient()
			if err != nil {
				return err
			}
			defer reportGroupFailures(ctx, command.ErrOrStderr(), client)()
			store, err := reconciler.AdoptCluster(ctx, client, reconciler.AdoptionOptions{})
			if err != nil {
				return err
			}
			if err := followRunningPlans(ctx, command, store, func(plan *configuration.Plan) bool { return plan.Command == command.Name() }); err != nil {
				return err
			}
			if err := store.EstablishUsers(ctx); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), describeGroup(store.GetClient().GetDocument()))
			if store.GetClient().GetDocument().FindSlotPlan() == nil {
				if err := (recoverCommand{output: command.OutOrStdout(), isForced: true}).repairSlots(ctx, store.GetClient()); err != nil {
					return err
				}
			}
			if client, err = location.loadClient(); err != nil {
				return err
			}
			client = client.WithCluster(client.GetCluster().MergeLayouts(store.GetClient().GetCluster().ListChangedLayouts()...))
			client.SaveIncarnation = location.newIncarnationSaver(command)
			return location.addMissingIncarnation(ctx, command, client)
		},
	}
	location.registerFlags(command.Flags())
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "when to give up; running the command again resumes it")
	return command
}

func describeGroup(document *configuration.Document) string {
	var names []string
	for _, node := range document.Group.Nodes {
		names = append(names, node.Machine)
	}
	return "the configuration group runs on " + strings.Join(names, ", ")
}

// adoptNewCluster follows an init or restore. It returns nil for nodes that run without a supervisor.
func adoptNewCluster(ctx context.Context, command *cobra.Command, client *adminclient.Client) (*adminclient.DocumentStore, error) {
	defer reportGroupFailures(ctx, command.ErrOrStderr(), client)()
	store, err := reconciler.AdoptCluster(ctx, client.WithIncarnation(0), reconciler.AdoptionOptions{IsNewCluster: true})
	if errors.Is(err, reconciler.ErrUnsupervised) {
		command.PrintErrf("members, shards and settings cannot change, and no lost machine is replaced: %v\n", err)
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("the shards run, but have no configuration group and no users until leasekv adopt: %w", err)
	}
	return store, store.EstablishUsers(ctx)
}
