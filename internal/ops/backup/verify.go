package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"os"
	"runtime"

	"github.com/bellhaven-pay/leasekv/internal/cluster/shardfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// Backup is a directory that has passed OpenBackup.
type Backup struct {
	Directory string
	Manifest  *Manifest
	slotMap   *slot.Map
}

// OpenBackup verifies every byte of the backup in directory, and decodes every record.
func OpenBackup(ctx context.Context, directory string) (*Backup, error) {
	manifest, err := loadManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &Backup{Directory: directory, Manifest: manifest, slotMap: slot.NewEvenMap(len(manifest.Shards))}
	if err := runForShards(ctx, slot.ListShards(len(manifest.Shards)), runtime.GOMAXPROCS(0), b.verifyShard); err != nil {
		return nil, err
	}
	return b, nil
}

func (b *Backup) verifyShard(ctx context.Context, shard int) error {
	file, err := os.Open(getShardPath(b.Directory, shard))
	if err != nil {
		return err
	}
	defer file.Close()
	actual, err := summarizeShard(ctx, file, b.slotMap.GetSlots(shard))
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if expected := b.Manifest.Shards[shard]; actual != expected {
		return fmt.Errorf("%s holds %+v, but %s lists %+v", file.Name(), actual, manifestName, expected)
	}
	return nil
}

// digestWriter hashes and counts bytes.
type digestWriter struct {
	hash hash.Hash
	size int64
}

func (w *digestWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.hash.Write(data)
}

// summarizeShard reads a whole shard file, whose records must belong to slots.
func summarizeShard(ctx context.Context, input io.Reader, slots slot.Set) (ShardSummary, error) {
	digest := &digestWriter{hash: sha256.New()}
	reader, err := shardfile.NewReader(io.TeeReader(input, digest))
	if err != nil {
		return ShardSummary{}, err
	}
	checker := recordChecker{slots: slots, summary: ShardSummary{Index: reader.Header.Index, LogTime: reader.Header.LogTime}}
	err = reader.VisitChunks(func(chunk []byte) error {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		return kv.DecodeSnapshotChunk(chunk, checker.checkRecord)
	})
	if err == nil && checker.lastKind != kv.RecordTrailer {
		err = fmt.Errorf("%w: the snapshot has no trailer", shardfile.ErrInvalid)
	}
	checker.summary.Size, checker.summary.SHA256 = digest.size, hex.EncodeToString(digest.hash.Sum(nil))
	return checker.summary, err
}

// recordChecker counts the records of a snapshot, and verifies their order and slots.
type recordChecker struct {
	slots    slot.Set
	lastKind kv.RecordKind
	summary  ShardSummary
}

func (c *recordChecker) checkRecord(record kv.Record) error {
	if (record.Kind == kv.RecordHeader) != (c.lastKind == 0) || record.Kind.GetRank() < c.lastKind.GetRank() || c.lastKind == kv.RecordTrailer {
		return fmt.Errorf("%w: a record of kind %d follows kind %d", shardfile.ErrInvalid, record.Kind, c.lastKind)
	}
	switch c.lastKind = record.Kind; record.Kind {
	case kv.RecordHeader:
		if record.Time != c.summary.LogTime {
			return fmt.Errorf("%w: the snapshot has log time %d, but the header has %d", shardfile.ErrInvalid, record.Time, c.summary.LogTime)
		}
		return nil
	case kv.RecordTrailer:
		return nil
	case kv.RecordKey:
		c.summary.KeyCount++
	default:
		c.summary.RequestIDCount += int64(record.CountRequestIDs())
	}
	if actual := record.GetSlot(); !c.slots.Contains(actual) {
		return fmt.Errorf("%w: slot %d is outside the shard's slots %v", shardfile.ErrInvalid, actual, c.slots)
	}
	return nil
}
