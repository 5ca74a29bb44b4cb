package export

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Source provides a snapshot of each shard.
type Source struct {
	clusterID string
	// countShards never runs at the same time as writeShard.
	countShards func(context.Context) int
	// isLive is true if slots can move between the snapshots, and if a failed export keeps its finished shards.
	isLive bool
	// writeShard also sets the origin and the start time of rows.part.
	writeShard func(ctx context.Context, shard int, temporaryPath string, rows *rowWriter) error
}

// NewClusterSource returns the present state of a running cluster.
func NewClusterSource(options backup.Options) Source {
	source := Source{clusterID: options.Client.GetCluster().ID, isLive: true}
	source.countShards = func(ctx context.Context) int {
		options.Client = backup.FindNewestDocument(ctx, options.Client)
		return options.Client.GetCluster().ShardCount
	}
	var reportedShards sync.Map
	source.writeShard = func(ctx context.Context, shard int, temporaryPath string, rows *rowWriter) error {
		rows.part.StartTime, rows.getSnapshotTime = time.Now(), time.Now
		if cluster := options.Client.GetCluster(); shard >= cluster.ShardCount || cluster.IsShardStarting(shard) {
			rows.part.Origin = cluster.Incarnation
			return nil
		}
		hasRecords := false
		copied, err := backup.VisitShard(ctx, options, shard, temporaryPath, func(record kv.Record) error {
			hasRecords = true
			return rows.writeRecord(record)
		})
		if err != nil && !hasRecords && ctx.Err() == nil && backup.IsShardEmptied(ctx, options.Client, shard) {
			rows.part.Origin = options.Client.GetCluster().Incarnation
			return nil // The next round finds its slots.
		}
		rows.part.Origin, rows.part.SlotRuns = copied.Origin, copied.SlotRuns
		if _, isRepeated := reportedShards.LoadOrStore(shard, true); err == nil && !isRepeated {
			options.OnShardCopied()
		}
		return err
	}
	return source
}

// NewArchiveSource returns an archived state.
func NewArchiveSource(selection *archive.Selection) Source {
	return Source{selection.ClusterID, func(context.Context) int { return selection.CountParts() }, false, func(ctx context.Context, index int, _ string, rows *rowWriter) error {
		rows.part.StartTime, rows.part.Origin = time.UnixMilli(int64(selection.CompleteTime)), selection.Origin
		rows.getSnapshotTime = func() time.Time { return selection.GetStateTime(index) }
		return selection.VisitPart(ctx, index, rows.writeRecord)
	}}
}
