package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func printShards(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error {
	table := newTable(command.OutOrStdout(), "SHARD\tKEYS\tMIB\tSLOTS\tRANGES")
	for _, shard := range store.GetClient().GetClusterStatus(ctx).Shards {
		size, slots := "-\t-", document.Shards[shard.Shard].Slots
		if leader := shard.FindLeaderMember(); leader != nil {
			size = fmt.Sprintf("%d\t%d", leader.Status.Replica.KeyCount, leader.Status.Replica.MemoryBytes>>20)
		}
		ranges := cmp.Or(slots.String(), "-")
		if reshard.IsIsolated(document, shard.Shard) {
			ranges += " (isolated)"
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", shard.Shard, size, slots.CountSlots(), ranges)
	}
	return table.Flush()
}

// printTopSlots prints the slots of the shards that answer, even if others do not.
func (f *shardFlags) printTopSlots(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error {
	if f.topCount < 1 {
		return fmt.Errorf("--count %d must be at least 1", f.topCount)
	}
	client, owned := store.GetClient(), reshard.ListOwnedSlots(document)
	usages, measureErr := client.MeasureSlots(ctx, client.GetClusterStatus(ctx), owned)
	table := newTable(command.OutOrStdout(), "RANK\tSLOT\tSHARD\tMIB\tREADS/S\tWRITES/S")
	printRanking := func(title string, minValue float64, getValue func(adminapi.Usage) float64) {
		var numbers []int
		for number, usage := range usages {
			if getValue(usage) >= minValue {
				numbers = append(numbers, number)
			}
		}
		slices.SortStableFunc(numbers, func(a, b int) int { return cmp.Compare(getValue(usages[b]), getValue(usages[a])) })
		for rank, number := range numbers[:min(len(numbers), f.topCount)] {
			usage, shard := usages[number], slices.IndexFunc(owned, func(slots slot.Set) bool { return slots.Contains(number) })
			fmt.Fprintf(table, "%s %d\t%d\t%d\t%.1f\t%.0f\t%.0f\n", title, rank+1, number, shard, float64(usage.Size)/(1<<20), usage.ReadRate, usage.WriteRate)
		}
	}
	// Lower values are mostly the mean of a shard, not those of a slot.
	printRanking("largest", adminapi.MinSlotSize, func(usage adminapi.Usage) float64 { return float64(usage.Size) })
	printRanking("busiest", adminapi.MinSlotLoad, adminapi.Usage.ComputeLoad)
	return cmp.Or(table.Flush(), measureErr)
}
