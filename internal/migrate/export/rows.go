package export

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// partWriter turns the chunks of one snapshot into rows, in parallel (journal/cuts.md).
type partWriter struct {
	snapshotPart
	files *outputFiles
	// logStartTime is the wall time of log time 0.
	logStartTime time.Time

	// generations holds the balances with open holds, by the hash of their keys. Keys precede holds in a snapshot.
	generations map[uint64]kv.Generation
	seed        maphash.Seed
	mutex       sync.Mutex
}

// writePart takes an element of workers for each chunk in progress.
func writePart(ctx context.Context, part snapshotPart, files *outputFiles, workers chan struct{}) error {
	if len(part.slots) == 0 {
		return nil
	}
	w := &partWriter{snapshotPart: part, files: files, generations: map[uint64]kv.Generation{}, seed: maphash.MakeSeed()}
	group, groupCtx := errgroup.WithContext(ctx)
	var previousKeys chan struct{}
	err := part.visitChunks(groupCtx, func(chunk []byte) error {
		if previousKeys == nil {
			previousKeys = make(chan struct{})
			close(previousKeys)
			if err := kv.DecodeSnapshotChunk(chunk, w.readHeader); err != nil {
				return err
			}
		}
		workers <- struct{}{}
		earlierKeys, ownKeys, chunk := previousKeys, make(chan struct{}), bytes.Clone(chunk)
		previousKeys = ownKeys
		group.Go(func() error {
			defer func() { <-workers }()
			return w.writeChunk(chunk, earlierKeys, ownKeys)
		})
		return nil
	})
	if chunkErr := group.Wait(); chunkErr != nil {
		return chunkErr
	}
	return err
}

func (w *partWriter) readHeader(record kv.Record) error {
	if record.Kind == kv.RecordHeader {
		w.logStartTime = w.findLogStartTime(record.Time)
	}
	return nil
}

// rowBlock holds the rows of one chunk for one file.
type rowBlock struct {
	text bytes.Buffer
	rows *csv.Writer
	// itemCount is the number of keys or holds.
	itemCount int64
}

func newRowBlock() *rowBlock {
	block := &rowBlock{}
	block.rows = csv.NewWriter(&block.text)
	return block
}

// writeChunk closes ownKeys once generations has the keys of this chunk and of all earlier ones, as earlierKeys is for the previous chunk.
func (w *partWriter) writeChunk(chunk []byte, earlierKeys <-chan struct{}, ownKeys chan<- struct{}) error {
	keys, holds, generations := newRowBlock(), newRowBlock(), map[uint64]kv.Generation{}
	var holdRecords []kv.Record
	err := kv.DecodeSnapshotChunk(chunk, func(record kv.Record) error {
		switch {
		case record.Kind != kv.RecordKey && record.Kind != kv.RecordHolds || !w.slots.Contains(record.GetSlot()):
			return nil
		case record.Kind == kv.RecordHolds:
			holdRecords = append(holdRecords, record)
			return nil
		}
		return w.formatKey(&record, keys, generations)
	})
	w.addGenerations(generations)
	if err == nil {
		err = w.files.keys.writeBlock(keys)
	}
	<-earlierKeys
	close(ownKeys)
	for index := 0; index < len(holdRecords) && err == nil; index++ {
		err = w.formatHolds(&holdRecords[index], holds)
	}
	if err != nil {
		return err
	}
	return w.files.holds.writeBlock(holds)
}

func (w *partWriter) addGenerations(generations map[uint64]kv.Generation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for hash, generation := range generations {
		w.generations[hash] = generation
	}
}

func (w *partWriter) convertTime(logTime raft.LogTime) time.Time {
	if logTime == 0 {
		return time.Time{}
	}
	return w.logStartTime.Add(time.Duration(logTime))
}

func (w *partWriter) formatKey(stored *kv.Record, block *rowBlock, generations map[uint64]kv.Generation) error {
	block.itemCount++
	record := migrate.Record{Key: string(stored.Key), Value: string(stored.Value), ExpiryTime: w.convertTime(stored.Time)}
	record.IsHash = stored.GetType() == kv.TypeHash
	balance, isInteger := stored.GetBalance()
	if !isInteger {
		return block.rows.Write(csvfile.FormatRow(record, nil))
	}
	if balance.HoldCount > 0 {
		generations[maphash.Bytes(w.seed, stored.Key)] = balance.Generation
	}
	return block.rows.Write(csvfile.FormatRow(record, &balance))
}

// formatHolds needs no mutex, because no later chunk has a key.
func (w *partWriter) formatHolds(stored *kv.Record, block *rowBlock) error {
	holds, err := stored.ListHolds()
	for _, hold := range holds {
		block.itemCount++
		for _, share := range hold.Shares {
			if w.generations[maphash.Bytes(w.seed, share.Key)] != share.Generation {
				share.Held = 0
			}
			err = errors.Join(err, block.rows.Write(csvfile.FormatHoldRow(&hold, &share, w.convertTime(hold.Deadline))))
		}
	}
	return err
}
