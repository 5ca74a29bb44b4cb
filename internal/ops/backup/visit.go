package backup

import (
	"context"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ShardCopy describes a shard file.
type ShardCopy struct {
	Origin raft.HistoryID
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
	_, err := download.copyShard(ctx)
	copied := ShardCopy{Origin: download.origin, SlotRuns: download.slots.Runs}
	if !download.hasSlotTable {
		copied.EvenShardCount = options.Client.GetCluster().GetInitialShardCount()
	}
	return copied, err
}

// FilterSlots returns a function that passes the header, the trailer and the records of slots to visit.
func FilterSlots(slots slot.Set, visit func(kv.Record) error) func(kv.Record) error {
	return func(record kv.Record) error {
		if record.Kind != kv.RecordHeader && record.Kind != kv.RecordTrailer && !slots.Contains(record.GetSlot()) {
			return nil
		}
		return visit(record)
	}
}

// FetchConfiguration returns the Manifest.Configuration of a backup.
func FetchConfiguration(ctx context.Context, options Options) ([]byte, error) {
	var manifest Manifest
	err := manifest.addConfiguration(ctx, options)
	return manifest.Configuration, err
}

// VisitShard copies shard into a temporary file at path, and then calls visit for each record of the slots that it serves.
func VisitShard(ctx context.Context, options Options, shard int, path string, visit func(kv.Record) error) (copied ShardCopy, err error) {
	defer os.Remove(path)
	if copied, err = CopyShard(ctx, options, shard, path); err != nil {
		return copied, err
	}
	file, err := os.Open(path)
	if err != nil {
		return copied, err
	}
	defer file.Close()
	reader, err := shardfile.NewReader(file)
	if err != nil {
		return copied, err
	}
	visit = FilterSlots(copied.ListServedSlots(), visit)
	return copied, reader.VisitChunks(func(chunk []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return kv.DecodeSnapshotChunk(chunk, visit)
	})
}
