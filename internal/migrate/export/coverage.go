package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	maxRoundCount = 30
	roundInterval = 500 * time.Millisecond
)

// exportAllSlots repeats the shards that a move has affected, until each slot is in exactly one part.
func (e exporter) exportAllSlots(ctx context.Context) (parts []Summary, err error) {
	var shards []int
	for round := range maxRoundCount {
		for shardCount := e.countShards(ctx); len(parts) < shardCount; parts = append(parts, Summary{}) {
			shards = append(shards, len(parts))
		}
		err = adminclient.RunLimited(ctx, len(shards), e.Concurrency, func(ctx context.Context, index int) (err error) {
			shard := shards[index]
			if parts[shard], err = e.exportShard(ctx, shard, e.Resumes && round == 0); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
		if err != nil || !e.isLive {
			return parts, err
		}
		if shards = findOutdatedParts(parts); len(shards) == 0 {
			return parts, nil
		}
		clock.SleepUntilDone(ctx, roundInterval)
	}
	return parts, fmt.Errorf("slots have moved or had no owner during each of %d attempts: see leasekv status", maxRoundCount)
}

// findOutdatedParts returns the shards that have since released a slot of their part. If a slot is in no part, it returns those
// that were importing it, or else all.
func findOutdatedParts(parts []Summary) (shards []int) {
	statuses := make([]kv.SlotStatus, len(parts))
	for shard, part := range parts {
		statuses[shard].Runs = part.SlotRuns
	}
	selected, err := mover.SelectBackupSlots(statuses)
	var missing slot.Set
	if incomplete, isIncomplete := errors.AsType[*mover.MissingSlotsError](err); isIncomplete {
		missing = incomplete.Slots
	}
	for shard, status := range statuses {
		if importing := status.ListSlots(kv.SlotImporting); importing.Intersects(missing) || !slices.Equal(selected[shard], status.ListSlots(kv.SlotServed)) {
			shards, missing = append(shards, shard), missing.ComputeDifference(importing)
		}
	}
	if len(missing) > 0 {
		return slot.ListShards(len(parts))
	}
	return shards
}
