package export

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// partWriter turns the chunks of one snapshot into rows, in parallel (journal/cuts.md).
type partWriter struct {
	snapshotPart
	files *outputFiles
	// An element of idleBuffers is taken for each chunk in progress.
	idleBuffers chan *chunkBuffers
	// overlay, unless nil, takes the records that depend on a later change.
	overlay *backup.Overlay
	// logStartTime is the wall time of log time 0.
	logStartTime time.Time

	// Keys precede holds in a snapshot, so generations is complete when the first hold is formatted.
	generations *generationTable
}

func writePart(ctx context.Context, part snapshotPart, files *outputFiles, idleBuffers chan *chunkBuffers) error {
	if len(part.slots) == 0 {
		return nil
	}
	w := &partWriter{snapshotPart: part, files: files, idleBuffers: idleBuffers, generations: newGenerationTable()}
	if part.newOverlay == nil {
		return w.writeSnapshot(ctx, part.visitChunks)
	}
	overlay, err := part.newOverlay()
	if err != nil {
		return err
	}
	defer overlay.Close()
	w.overlay = overlay
	if err := w.writeSnapshot(ctx, part.visitChunks); err != nil {
		return err
	}
	w.overlay = nil
	return w.writeSnapshot(ctx, overlay.VisitChunks)
}

func (w *partWriter) writeSnapshot(ctx context.Context, visitChunks func(context.Context, func(chunk []byte) error) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	var previousKeys chan struct{}
	err := visitChunks(groupCtx, func(chunk []byte) error {
		if previousKeys == nil {
			previousKeys = make(chan struct{})
			close(previousKeys)
			if err := kv.DecodeSnapshotChunk(chunk, w.readHeader); err != nil {
				return err
			}
		}
		buffers, earlierKeys, ownKeys := <-w.idleBuffers, previousKeys, make(chan struct{})
		buffers.chunk, previousKeys = append(buffers.chunk[:0], chunk...), ownKeys
		group.Go(func() error {
			defer func() { w.idleBuffers <- buffers }()
			return w.writeChunk(buffers, earlierKeys, ownKeys)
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

// chunkBuffers is what one worker reuses for its chunks.
type chunkBuffers struct {
	chunk       []byte
	keys, holds rowBlock
	holdRecords []kv.Record
	holdDecoder kv.HoldDecoder
	formatter   csvfile.RowFormatter
}

func (b *rowBlock) resetBlock() {
	b.text.Reset()
	b.rows, b.itemCount = csv.NewWriter(&b.text), 0
}

// writeChunk closes ownKeys once generations has the keys of this chunk and of all earlier ones, as earlierKeys is for the previous chunk.
func (w *partWriter) writeChunk(buffers *chunkBuffers, earlierKeys <-chan struct{}, ownKeys chan<- struct{}) error {
	keys, holds := &buffers.keys, &buffers.holds
	keys.resetBlock()
	holds.resetBlock()
	buffers.holdRecords = buffers.holdRecords[:0]
	err := kv.DecodeSnapshotChunk(buffers.chunk, func(record kv.Record) error {
		switch {
		case record.Kind != kv.RecordKey && record.Kind != kv.RecordHolds || !w.slots.Contains(record.GetSlot()):
			return nil
		case w.overlay.IsChanged(record.Key):
			return w.overlay.AddRecord(&record)
		case record.Kind == kv.RecordHolds:
			buffers.holdRecords = append(buffers.holdRecords, record)
			return nil
		}
		return w.formatKey(&record, buffers)
	})
	<-earlierKeys
	close(ownKeys)
	if err == nil {
		err = w.files.keys.writeBlock(keys)
	}
	for index := 0; index < len(buffers.holdRecords) && err == nil; index++ {
		err = w.formatHolds(&buffers.holdRecords[index], buffers)
	}
	if err != nil {
		return err
	}
	return w.files.holds.writeBlock(holds)
}

func (w *partWriter) convertTime(logTime raft.LogTime) time.Time {
	if logTime == 0 {
		return time.Time{}
	}
	return w.logStartTime.Add(time.Duration(logTime))
}

func (w *partWriter) formatKey(stored *kv.Record, buffers *chunkBuffers) error {
	block := &buffers.keys
	block.itemCount++
	record := migrate.Record{Key: csvfile.ViewString(stored.Key), Value: csvfile.ViewString(stored.Value), ExpiryTime: w.convertTime(stored.Time)}
	record.IsHash = stored.GetType() == kv.TypeHash
	balance, isInteger := stored.GetBalance()
	if !isInteger {
		return block.rows.Write(buffers.formatter.FormatRow(record, nil))
	}
	if balance.HoldCount > 0 {
		w.generations.addKey(stored.Key, balance.Generation)
	}
	return block.rows.Write(buffers.formatter.FormatRow(record, &balance))
}

// chargesChangedKey reports whether a later change may end one of the balances of hold.
func (w *partWriter) chargesChangedKey(hold kv.Hold) bool {
	return slices.ContainsFunc(hold.Shares, func(share kv.HoldShare) bool { return w.overlay.IsChanged(share.Key) })
}

func (w *partWriter) formatHolds(stored *kv.Record, buffers *chunkBuffers) error {
	holds, err := buffers.holdDecoder.ListHolds(stored)
	if slices.ContainsFunc(holds, w.chargesChangedKey) {
		return errors.Join(err, w.overlay.AddRecord(stored))
	}
	for index := 0; index < len(holds) && err == nil; index++ {
		hold := &holds[index]
		for index := range hold.Shares {
			if share := &hold.Shares[index]; w.generations.findGeneration(share.Key) != share.Generation {
				share.Held = 0
			}
		}
		buffers.holds.itemCount++
		err = buffers.formatter.WriteHoldRows(buffers.holds.rows, hold, w.convertTime(hold.Deadline))
	}
	return err
}
