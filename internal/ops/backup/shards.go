package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// selectShards returns shards in order and without duplicates, or all shards of cluster if it is empty.
func selectShards(cluster *topology.Cluster, shards []int) []int {
	if len(shards) == 0 {
		return slot.ListShards(cluster.ShardCount)
	}
	return slices.Compact(slices.Sorted(slices.Values(shards)))
}

// runForShards calls work for at most concurrency shards at a time, and stops at the first error.
func runForShards(ctx context.Context, shards []int, concurrency int, work func(ctx context.Context, shard int) error) error {
	return adminclient.RunLimited(ctx, len(shards), concurrency, func(ctx context.Context, index int) error {
		if err := work(ctx, shards[index]); err != nil {
			return fmt.Errorf("shard %d: %w", shards[index], err)
		}
		return nil
	})
}
