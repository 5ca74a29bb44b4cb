package export

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

// Source provides a snapshot of each shard.
type Source struct {
	clusterID  string
	shardCount int
	// isResumable is true if a failed export keeps its finished shards.
	isResumable bool
	// writeShard also sets the origin and the start time of rows.part.
	writeShard func(ctx context.Context, shard int, temporaryPath string, rows *rowWriter) error
}

// NewClusterSource returns the present state of a running cluster.
func NewClusterSource(options backup.Options) Source {
	cluster := options.Client.GetCluster()
	return Source{cluster.ID, cluster.ShardCount, true, func(ctx context.Context, shard int, temporaryPath string, rows *rowWriter) (err error) {
		rows.part.StartTime, rows.getSnapshotTime = time.Now(), time.Now
		if rows.part.Origin, err = backup.VisitShard(ctx, options, shard, temporaryPath, rows.writeRecord); err == nil {
			options.OnShardCopied()
		}
		return err
	}}
}

// NewArchiveSource returns an archived state.
func NewArchiveSource(selection *archive.Selection) Source {
	return Source{selection.ClusterID, selection.CountShards(), false, func(ctx context.Context, shard int, _ string, rows *rowWriter) error {
		rows.part.StartTime, rows.part.Origin = time.UnixMilli(int64(selection.CompleteTime)), selection.Origin
		rows.getSnapshotTime = func() time.Time { return selection.GetStateTime(shard) }
		return selection.VisitShard(ctx, shard, rows.writeRecord)
	}}
}
