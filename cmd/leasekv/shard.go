package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// slotMovesVariable set to 1 enables the commands that move slots, with which a cluster grows online. It is off
// because clients, backups and archives do not follow moves yet. Turn it on only in tests (journal/slot-moves.md).
const slotMovesVariable = "LEASEKV_SLOT_MOVES"

type shardFlags struct {
	operatorFlags
	slots  string
	keys   []string
	target int
}

func newShardCommand() *cobra.Command {
	var f shardFlags
	command := &cobra.Command{
		Use:   "shard",
		Short: "Move slots, and change the number of shards, while the cluster serves",
		Long: `Move hash slots between shards, with their keys, holds, request IDs and expiry times.
The change continues if the command ends, and running it again follows it; see leasekv plan.`,
		Example: "  leasekv shard move --seeds db1:8280 --key card:42 --to 7",
		Hidden:  os.Getenv(slotMovesVariable) != "1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	f.registerFlags(flags)
	flags.IntVar(&f.parallelism, "parallel", reshard.DefaultParallelism, "number of moves at one time")
	flags.DurationVar(&f.timeout, "timeout", time.Hour, "when to stop waiting; the plan continues")
	move := f.newChangeCommand("move (--slots LIST | --key KEY) --to SHARD", "Give slots to a shard", cobra.NoArgs, f.moveSlots)
	move.Flags().StringVar(&f.slots, "slots", "", "`LIST` of slots and ranges, such as 7,100-199")
	move.Flags().StringArrayVar(&f.keys, "key", nil, "move the slot of this `KEY`; may be repeated")
	move.Flags().IntVar(&f.target, "to", 0, "number of the `SHARD` that gets the slots")
	move.MarkFlagsOneRequired("slots", "key")
	markFlagsRequired(move, "to")
	command.AddCommand(f.newStoreCommand("list", "Show the slots and the size of each shard", cobra.NoArgs, printShards), move)
	return command
}

// shardChange submits a plan, and follows it.
type shardChange func(ctx context.Context, arguments []string, store *adminclient.DocumentStore, options reshard.Options) error

func (f *shardFlags) newChangeCommand(usage, description string, checkArguments cobra.PositionalArgs, change shardChange) *cobra.Command {
	return f.newStoreCommand(usage, description, checkArguments, func(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, _ *configuration.Document) error {
		if os.Getenv(slotMovesVariable) != "1" {
			return fmt.Errorf("slot moves are experimental, and need %s=1", slotMovesVariable)
		}
		if f.parallelism < 1 {
			return fmt.Errorf("--parallel %d must be at least 1", f.parallelism)
		}
		return change(ctx, command.Flags().Args(), store, reshard.Options{Command: formatCommand(command), Parallelism: f.parallelism, OnProgress: newLinePrinter(command)})
	})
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
	if err := reshard.MoveSlots(ctx, store, slots, f.target, options); err != nil {
		return err
	}
	options.OnProgress(fmt.Sprintf("shard %d has the slots %v", f.target, store.GetClient().GetCluster().Slots[f.target]))
	return nil
}

func printShards(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error {
	table := newTable(command.OutOrStdout(), "SHARD\tKEYS\tMIB\tSLOTS\tRANGES")
	for _, shard := range store.GetClient().GetClusterStatus(ctx).Shards {
		size, slots := "-\t-", document.Shards[shard.Shard].Slots
		if leader := shard.FindLeaderMember(); leader != nil {
			size = fmt.Sprintf("%d\t%d", leader.Status.Replica.KeyCount, leader.Status.Replica.MemoryBytes>>20)
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", shard.Shard, size, slots.CountSlots(), cmp.Or(slots.String(), "-"))
	}
	return table.Flush()
}
