package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newRecoverCommand() *cobra.Command {
	var (
		location  clusterFlags
		shards    []int
		isForced  bool
		usersFile string
		options   backup.RecoveryOptions
		timeout   time.Duration
	)
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restart shards that have lost the data of a majority",
		Long: `Show what each member of a shard without a majority holds, and what may be lost.

With --force, start a new epoch from the most up-to-date log. This can lose acknowledged writes.
Without it, nothing is modified, and the exit status is 1 if a shard needs recovery.`,
		Example: "  leasekv recover --config cluster.toml\n  leasekv recover --config cluster.toml --shard 7 --force",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configured, err := location.loadClusterFile()
			if err != nil {
				return err
			}
			client, err := location.loadClient()
			if err != nil {
				return err
			}
			if err := client.GetCluster().CheckShards(shards...); err != nil {
				return err
			}
			var users *security.Users
			if usersFile != "" {
				if users, err = security.ReadUsersFile(usersFile); err != nil {
					return err
				}
			}
			ctx, cancel := applyTimeout(command.Context(), timeout)
			defer cancel()
			client.SaveIncarnation = location.newIncarnationSaver(command)
			return recoverCommand{command.OutOrStdout(), configured, shards, options, isForced, users}.recoverCluster(ctx, client)
		},
	}
	location.registerFlags(command.Flags())
	command.Flags().IntSliceVar(&shards, "shard", nil, "examine only these shards (default all)")
	command.Flags().BoolVar(&isForced, "force", false, "accept the possible loss and proceed")
	command.Flags().BoolVar(&options.RemovesUnreachable, "remove-unreachable", false, "remove the members that do not respond; they must be permanently down")
	command.Flags().BoolVar(&options.StartsEmpty, "start-empty", false, "start a shard without data if no responding member holds a log")
	command.Flags().StringVar(&usersFile, "users", "", "give a new configuration group the users of this `FILE` instead of the newest copy")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "limit of the whole run")
	return command
}

// recoverCommand holds the arguments of one leasekv recover.
type recoverCommand struct {
	output     io.Writer
	configured *topology.Cluster
	shards     []int
	options    backup.RecoveryOptions
	isForced   bool
	// users is nil without --users.
	users *security.Users
}

// recoverCluster handles the configuration group first. Only an empty start and the ownership of slots depend on it, because a log names its own members.
func (r recoverCommand) recoverCluster(ctx context.Context, client *adminclient.Client) error {
	var groupErr error
	store, _ := adminclient.NewDocumentStore(client) // It fails only without a document.
	if store != nil {
		if err := r.findDocumentOfResize(ctx, store); err != nil {
			return err
		}
		if len(r.shards) == 0 || r.options.StartsEmpty || store.GetClient().GetDocument().LastMoveID > 0 {
			store, groupErr = r.recoverGroup(ctx, store)
		}
		if groupErr != nil && (r.options.StartsEmpty && r.isForced || errors.Is(groupErr, adminclient.ErrAccessDenied) || errors.Is(groupErr, reconciler.ErrUsersUnknown) ||
			errors.Is(groupErr, errOutdatedAddresses)) {
			return groupErr
		}
		if client = store.GetClient(); r.configured.Incarnation == client.GetDocument().Incarnation && r.configured.Incarnation != 0 {
			r.configured = client.GetCluster() // Its members cannot be those of an earlier init.
		}
	}
	plans, planClient, err := r.planRecovery(ctx, client)
	if err != nil {
		return err
	}
	if store == nil { // The nodes on which the plans rest may have started after this command.
		if discovered, _ := client.DiscoverClient(ctx); discovered.GetDocument() != nil {
			return r.recoverCluster(ctx, discovered)
		}
	}
	var hasNewEpoch bool
	if len(plans) == 0 {
		fmt.Fprintln(r.output, "no shard needs recovery: each has an intact majority that responds")
		err = groupErr
	} else {
		if groupErr != nil {
			fmt.Fprintf(r.output, "%v.\n\n", groupErr)
		}
		if hasNewEpoch, err = runRecovery(ctx, r.output, planClient, plans, r.isForced); !r.isForced {
			return err
		}
		if len(r.shards) == 0 { // With --shard, the group was not asked for.
			err = errors.Join(err, groupErr)
		}
	}
	if r.isForced && store != nil && groupErr == nil && store.ConfirmDocument(ctx) == nil {
		_ = reconciler.RecordLayouts(ctx, store) // The reconciler finds them later.
		client, planClient = store.GetClient(), store.GetClient()
	}
	if !hasNewEpoch {
		return errors.Join(err, r.repairSlots(ctx, client))
	}
	options := reshard.ReassignmentOptions{StartsEmpty: r.options.StartsEmpty}
	for _, plan := range plans {
		options.RemovedMachines = append(options.RemovedMachines, plan.ListRemovedMachines()...)
	}
	client, _ = planClient.DiscoverClient(ctx) // A recovery may have changed the members.
	return errors.Join(err, reassignSlots(ctx, r.output, client, options))
}

// planRecovery returns the plans of the shards that need recovery, and the client with which to execute them.
func (r recoverCommand) planRecovery(ctx context.Context, client *adminclient.Client) ([]backup.RecoveryPlan, *adminclient.Client, error) {
	reported := client.GetCluster()
	if client = client.WithPeerLayouts(ctx); r.options.StartsEmpty {
		client = backup.AwaitPeerLayouts(ctx, client)
	}
	plans, err := backup.PlanRecovery(ctx, client, r.configured, r.shards, r.options)
	if err == nil && r.isForced {
		plans, err = backup.StartMissingVoters(ctx, client, r.configured, reported, plans)
	}
	plans = slices.DeleteFunc(plans, func(plan backup.RecoveryPlan) bool { return !plan.IsNeeded })
	for index, plan := range plans {
		plans[index].DisabledSlots = reshard.ListSlotsWithoutTable(client.GetCluster(), plan.Shard, plan.Seed.Inventory.Status)
	}
	return plans, client, err
}

func runRecovery(ctx context.Context, output io.Writer, client *adminclient.Client, plans []backup.RecoveryPlan, isForced bool) (hasNewEpoch bool, err error) {
	for index := range plans {
		if err := printRecoveryPlan(output, &plans[index]); err != nil {
			return false, err
		}
	}
	// Without an executable plan, the obstacles are the result.
	if !isForced && slices.ContainsFunc(plans, func(plan backup.RecoveryPlan) bool { return plan.Obstacle == nil }) {
		return false, fmt.Errorf("recovery is needed for %d of the shards; nothing was modified: add --force to proceed", len(plans))
	}
	failures := make([]error, len(plans))
	var group sync.WaitGroup
	for index, plan := range plans {
		group.Go(func() {
			if err := executeRecoveryPlan(ctx, output, client, &plan); err != nil {
				failures[index] = fmt.Errorf("shard %d: %w", plan.Shard, err)
			}
		})
	}
	group.Wait()
	return slices.Contains(failures, nil), errors.Join(failures...)
}

func executeRecoveryPlan(ctx context.Context, output io.Writer, client *adminclient.Client, plan *backup.RecoveryPlan) error {
	if plan.Obstacle != nil {
		return plan.Obstacle
	}
	epoch, err := plan.ExecutePlan(ctx, client)
	if err == nil {
		fmt.Fprintf(output, "shard %d serves in epoch %d, from the log of node %d\n", plan.Shard, epoch, plan.Seed.Node.ID)
	}
	return err
}

func printRecoveryPlan(output io.Writer, plan *backup.RecoveryPlan) error {
	if errors.Is(plan.Obstacle, backup.ErrNoResponse) {
		fmt.Fprintf(output, "The state of shard %d is unknown.\n", plan.Shard)
	} else {
		fmt.Fprintf(output, "Shard %d cannot elect a leader.\n", plan.Shard)
	}
	table := newTable(output, "NODE\tMACHINE\tLAST TERM\tLAST INDEX\tCOMMIT\tKEYS\tREQUEST IDS\tSTATE")
	for _, member := range plan.Members {
		state := cmp.Or(plan.DescribeDefect(&member), "intact")
		columns := "-\t-\t-\t-\t-\t" + state
		if status := member.Inventory.Status; member.Err == nil {
			columns = fmt.Sprintf("%d\t%d\t%d\t%d\t%d\t%s", member.Inventory.LastTerm, status.LastIndex, status.CommitIndex, status.KeyCount, status.RequestIDCount, state)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\n", member.Node.ID, member.Node.Machine, columns)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if plan.Seed.Node.ID != raft.None {
		for _, line := range plan.DescribeConsequences() {
			fmt.Fprintln(output, line)
		}
	}
	if plan.Obstacle != nil {
		fmt.Fprintf(output, "It cannot be recovered yet: %v.\n", plan.Obstacle)
	}
	_, err := fmt.Fprintln(output)
	return err
}
