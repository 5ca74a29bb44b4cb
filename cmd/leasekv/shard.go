package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

type shardFlags struct {
	operatorFlags
	slots           string
	keys            []string
	target          int
	resize          reshard.Resize
	basePort        uint16
	acceptsZoneRisk bool
	isDryRun        bool
	topCount        int
}

func newShardCommand() *cobra.Command {
	var f shardFlags
	command := &cobra.Command{
		Use:   "shard",
		Short: "Move slots, and change the number of shards, while the cluster serves",
		Long: `Move hash slots between shards, with their keys, holds, request IDs and expiry times.
The change continues if the command ends, and running it again follows it; see leasekv plan.`,
		Example: "  leasekv shard resize --seeds db1:8280 80\n  leasekv shard move --seeds db1:8280 --key card:42 --to 80",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	f.registerFlags(flags)
	flags.IntVar(&f.parallelism, "parallel", reshard.DefaultParallelism, "number of moves at one time")
	flags.DurationVar(&f.timeout, "timeout", time.Hour, "when to stop waiting; the plan continues")
	flags.Uint16Var(&f.basePort, "base-port", 0, "lowest port of new nodes (default: the lowest port in the cluster)")
	flags.BoolVar(&f.acceptsZoneRisk, "accept-zone-risk", false, "permit new shards that the loss of one zone would stop")
	resize := f.newChangeCommand("resize COUNT", "Spread the data and the load over this number of shards", cobra.ExactArgs(1), f.resizeCluster)
	rebalance := f.newChangeCommand("rebalance", "Spread the data and the load over the present shards and machines", cobra.NoArgs, f.rebalanceCluster)
	for _, balancing := range []*cobra.Command{resize, rebalance} {
		balancing.Flags().IntSliceVar(&f.resize.KeptShards, "keep", nil, "`SHARDS` that neither gain nor lose slots")
		balancing.Flags().BoolVar(&f.resize.KeepsLeaders, "keep-leaders", false, "do not spread the leaders by their load")
	}
	resize.Flags().DurationVar(&f.resize.RetirementDelay, "retire-after", reshard.DefaultRetirementDelay, "how long the change feed of an emptied shard stays readable")
	move := f.newChangeCommand("move (--slots LIST | --key KEY) --to SHARD", "Give slots to a shard", cobra.NoArgs, f.moveSlots)
	move.Flags().StringVar(&f.slots, "slots", "", "`LIST` of slots and ranges, such as 7,100-199")
	move.Flags().StringArrayVar(&f.keys, "key", nil, "move the slot of this `KEY`; may be repeated")
	move.Flags().IntVar(&f.target, "to", 0, "number of the `SHARD` that gets the slots; the first unused number adds one")
	move.MarkFlagsOneRequired("slots", "key")
	markFlagsRequired(move, "to")
	top := f.newStoreCommand("top", "Show the largest and the busiest slots", cobra.NoArgs, f.printTopSlots)
	top.Flags().IntVar(&f.topCount, "count", 10, "number of slots in each list")
	command.AddCommand(f.newStoreCommand("list", "Show the slots and the size of each shard", cobra.NoArgs, printShards), top, resize, rebalance, move)
	return command
}

// shardChange submits a plan, and follows it.
type shardChange func(ctx context.Context, arguments []string, store *adminclient.DocumentStore, options reshard.Options) error

func (f *shardFlags) newChangeCommand(usage, description string, checkArguments cobra.PositionalArgs, change shardChange) *cobra.Command {
	changing := f.newStoreCommand(usage, description, checkArguments, func(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, _ *configuration.Document) error {
		if f.parallelism < 1 {
			return fmt.Errorf("--parallel %d must be at least 1", f.parallelism)
		}
		err := change(ctx, command.Flags().Args(), store, reshard.Options{
			Command: formatCommand(command), Parallelism: f.parallelism, OnProgress: newLinePrinter(command), IsDryRun: f.isDryRun,
			ShardPlacement: member.ShardPlacement{BasePort: int(f.basePort), AcceptsZoneRisk: f.acceptsZoneRisk},
		})
		if f.clusterFile == "" || f.isDryRun {
			return err
		}
		if saveErr := store.GetClient().GetCluster().UpdateClusterFile(f.clusterFile); saveErr != nil {
			newLogger(command).Warn("the cluster file is outdated, and works only while one of its nodes runs", "error", saveErr)
		}
		return err
	})
	changing.Flags().BoolVar(&f.isDryRun, "dry-run", false, "print the plan, and change nothing")
	return changing
}

func (f *shardFlags) rebalanceCluster(ctx context.Context, _ []string, store *adminclient.DocumentStore, options reshard.Options) error {
	if err := reshard.RebalanceCluster(ctx, store, f.resize.Balance, options); err != nil || f.isDryRun {
		return err
	}
	options.OnProgress("the shards are balanced")
	return nil
}

func (f *shardFlags) resizeCluster(ctx context.Context, arguments []string, store *adminclient.DocumentStore, options reshard.Options) (err error) {
	if f.resize.ShardCount, err = strconv.Atoi(arguments[0]); err != nil {
		return fmt.Errorf("shard count %q must be an integer", arguments[0])
	}
	if err := reshard.ResizeCluster(ctx, store, f.resize, options); err != nil || f.isDryRun {
		return err
	}
	options.OnProgress(fmt.Sprintf("the slots are spread over %d shards", f.resize.ShardCount))
	return nil
}

func (f *shardFlags) moveSlots(ctx context.Context, _ []string, store *adminclient.DocumentStore, options reshard.Options) error {
	list := f.slots
	for _, key := range f.keys {
		list += fmt.Sprint(",", slot.ComputeSlot([]byte(key)))
	}
	slots, err := slot.ParseSet(list)
	if err != nil || len(slots) == 0 {
		return fmt.Errorf("--slots: %w", cmp.Or(err, errors.New("the list is empty")))
	}
	// Every user can read the plans, so they name no key.
	options.Command = fmt.Sprintf("shard move --slots=%s --to=%d", strings.ReplaceAll(slots.String(), " ", ","), f.target)
	if err := reshard.MoveSlots(ctx, store, slots, f.target, options); err != nil || f.isDryRun {
		return err
	}
	options.OnProgress(fmt.Sprintf("shard %d has the slots %v", f.target, store.GetClient().GetCluster().Slots[f.target]))
	return nil
}
