package export

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Source passes one state of a cluster to consume. It may keep shard files in directory.
type Source func(ctx context.Context, directory string, concurrency int, consume func(clusterState) error) error

// clusterState divides the slots among snapshots.
type clusterState struct {
	// startTime precedes every write that the state lacks.
	startTime time.Time
	parts     []snapshotPart
}

// snapshotPart is a snapshot of which only the records of slots count.
type snapshotPart struct {
	slots       slot.Set
	visitChunks func(ctx context.Context, visit func(chunk []byte) error) error
	// newOverlay, unless nil, returns the later changes of the snapshot.
	newOverlay func() (*backup.Overlay, error)
	// findLogStartTime takes the log time of the snapshot, and returns a wall time for log time 0 by which no key expires early.
	findLogStartTime func(snapshotTime raft.LogTime) time.Time
}

// NewClusterSource returns a cut of a running cluster.
func NewClusterSource(options backup.Options) Source {
	return func(ctx context.Context, directory string, concurrency int, consume func(clusterState) error) error {
		state := clusterState{startTime: time.Now()}
		options.Client, options.Concurrency, options.OmitsSealedIDs = backup.FindNewestDocument(ctx, options.Client), concurrency, true
		cut, err := backup.TakeCut(ctx, options, directory)
		if err != nil {
			return err
		}
		defer cut.Close()
		for shard := range cut.CountShards() {
			state.parts = append(state.parts, snapshotPart{
				slots:            cut.GetSlots(shard),
				visitChunks:      func(ctx context.Context, visit func([]byte) error) error { return cut.ConsumeCopy(ctx, shard, visit) },
				newOverlay:       func() (*backup.Overlay, error) { return cut.NewOverlay(shard) },
				findLogStartTime: func(raft.LogTime) time.Time { return cut.GetLogStartTime(shard) },
			})
		}
		return consume(state)
	}
}

// NewArchiveSource returns an archived state.
func NewArchiveSource(selection *archive.Selection) Source {
	state := clusterState{startTime: time.UnixMilli(int64(selection.CompleteTime))}
	for index := range selection.CountParts() {
		state.parts = append(state.parts, snapshotPart{
			slots: selection.GetSlots(index),
			visitChunks: func(ctx context.Context, visit func([]byte) error) error {
				return selection.VisitChunks(ctx, index, visit)
			},
			findLogStartTime: func(now raft.LogTime) time.Time { return selection.GetStateTime(index).Add(-time.Duration(now)) },
		})
	}
	return func(_ context.Context, _ string, _ int, consume func(clusterState) error) error {
		return consume(state)
	}
}
