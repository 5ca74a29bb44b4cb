package backup

import (
	"context"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// VisitShard copies shard as a backup does, into a temporary file at path, and then calls visit for each record.
func VisitShard(ctx context.Context, options Options, shard int, path string, visit func(kv.Record) error) (origin raft.HistoryID, err error) {
	defer os.Remove(path)
	download := shardDownload{Options: options, shard: shard, path: path}
	if _, err := download.copyShard(ctx); err != nil {
		return 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader, err := shardfile.NewReader(file)
	if err != nil {
		return 0, err
	}
	return download.origin, reader.VisitChunks(func(chunk []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return kv.DecodeSnapshotChunk(chunk, visit)
	})
}
