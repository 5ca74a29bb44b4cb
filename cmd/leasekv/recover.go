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

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newRecoverCommand() *cobra.Command {
	var (
		location clusterFlags
		shards   []int
		isForced bool
		options  backup.RecoveryOptions
		timeout  time.Duration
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
			cluster, err := location.loadCluster()
			if err != nil {
				return err
			}
			if err := cluster.CheckShards(shards...); err != nil {
				return err
			}
			ctx, cancel := applyTimeout(command.Context(), timeout)
			defer cancel()
			client := adminclient.NewClient(cluster).WithPeerLayouts(ctx)
			client.SaveIncarnation = location.newIncarnationSaver(command)
			if options.StartsEmpty {
				client = backup.AwaitPeerLayouts(ctx, client)
			}
			plans, err := backup.PlanRecovery(ctx, client, configured, shards, options)
			if err == nil && isForced {
				plans, err = backup.StartMissingVoters(ctx, client, configured, cluster, plans)
			}
			if err != nil {
				return err
			}
			return runRecovery(ctx, command.OutOrStdout(), client, plans, isForced)
		},
	}
	location.registerFlags(command.Flags())
	command.Flags().IntSliceVar(&shards, "shard", nil, "examine only these shards (default all)")
	command.Flags().BoolVar(&isForced, "force", false, "accept the possible loss and proceed")
	command.Flags().BoolVar(&options.RemovesUnreachable, "remove-unreachable", false, "remove the members that do not respond; they must be permanently down")
	command.Flags().BoolVar(&options.StartsEmpty, "start-empty", false, "start a shard without data if no responding member holds a log")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "limit of the whole run")
	return command
}

func runRecovery(ctx context.Context, output io.Writer, client *adminclient.Client, plans []backup.RecoveryPlan, isForced bool) error {
	if plans = slices.DeleteFunc(plans, func(plan backup.RecoveryPlan) bool { return !plan.IsNeeded }); len(plans) == 0 {
		fmt.Fprintln(output, "no shard needs recovery: each has an intact majority that responds")
		return nil
	}
	for index := range plans {
		if err := printRecoveryPlan(output, &plans[index]); err != nil {
			return err
		}
	}
	// Without an executable plan, the obstacles are the result.
	if !isForced && slices.ContainsFunc(plans, func(plan backup.RecoveryPlan) bool { return plan.Obstacle == nil }) {
		return fmt.Errorf("recovery is needed for %d of the shards; nothing was modified: add --force to proceed", len(plans))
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
	return errors.Join(failures...)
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
