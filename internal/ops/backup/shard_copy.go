package backup

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ShardCopy describes a shard file.
type ShardCopy struct {
	Origin raft.HistoryID
	// Timestamp is kv.State.GetTimestamp.
	Timestamp kv.Timestamp
	// SlotRuns are those of kv.SlotStatus.
	SlotRuns []kv.SlotRun
	// EvenShardCount is 0 if the file has a slot table. Otherwise it has exactly one share of that many.
	EvenShardCount int
}

// ListServedSlots returns the slots whose records in the file are current.
func (c ShardCopy) ListServedSlots() slot.Set {
	return (&kv.SlotStatus{Runs: c.SlotRuns}).ListSlots(kv.SlotServed)
}

// CopyShard writes the shard file of a backup to path.
func CopyShard(ctx context.Context, options Options, shard int, path string) (ShardCopy, error) {
	download := shardDownload{Options: options, shard: shard, path: path}
	err := download.copyShard(ctx)
	copied := ShardCopy{Origin: download.origin, SlotRuns: download.slots.Runs, Timestamp: download.timestamp}
	if !download.hasSlotTable {
		copied.EvenShardCount = options.Client.GetCluster().GetInitialShardCount()
	}
	return copied, err
}

// FetchConfiguration returns the Manifest.Configuration of a backup.
func FetchConfiguration(ctx context.Context, options Options) ([]byte, error) {
	var manifest Manifest
	err := manifest.addConfiguration(ctx, options)
	return manifest.Configuration, err
}
