package backup

import (
	"context"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CopyShard writes the shard file of a backup to path, and returns the incarnation of its data.
func CopyShard(ctx context.Context, options Options, shard int, path string) (raft.HistoryID, error) {
	download := shardDownload{Options: options, shard: shard, path: path}
	_, err := download.copyShard(ctx)
	return download.origin, err
}

// FetchConfiguration returns the Manifest.Configuration of a backup.
func FetchConfiguration(ctx context.Context, options Options) []byte {
	var manifest Manifest
	manifest.addConfiguration(ctx, options)
	return manifest.Configuration
}

// VisitShard copies shard into a temporary file at path, and then calls visit for each record.
func VisitShard(ctx context.Context, options Options, shard int, path string, visit func(kv.Record) error) (origin raft.HistoryID, err error) {
	defer os.Remove(path)
	if origin, err = CopyShard(ctx, options, shard, path); err != nil {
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
	return origin, reader.VisitChunks(func(chunk []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return kv.DecodeSnapshotChunk(chunk, visit)
	})
}
