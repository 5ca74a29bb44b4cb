package archive

import (
	"bytes"
	"context"
	"io"
	"math"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// planBase reports whether the chain of shard lacks a base from minTime on. The copy of the shard must begin after this call.
func (w *writer) planBase(shard int, minTime Time) (id baseID, isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pending, last := w.pending[shard], w.lastBases[shard]
	if pending == nil {
		return id, false
	}
	id = baseID{shard: shard, firstSegment: w.lastSegment + 1, chainID: pending.chainID}
	// A base after each arrival makes the slots independent of the shard that they came from. One before the first record lacks the feed's capacity.
	lacksRecords := w.baseCounts[shard] < pending.arrivalNumber || w.baseCounts[shard] == 0 && last.firstSegment > 0 && pending.end != kv.FeedBeginning
	// Only a further record justifies another attempt: the feed of a reused number ends after records that its shard never had.
	lacksRecords = lacksRecords && pending.end != w.baseEnds[shard]
	if isDue = last.chainID != pending.chainID || last.time < minTime || lacksRecords || w.isOutdated(last); isDue {
		w.plannedSegments[shard], w.plannedEnds[shard] = id.firstSegment, pending.end
	}
	return id, isDue
}

// recordBase ends the work on a result of planBase.
func (w *writer) recordBase(id baseID, recordCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if last := w.lastBases[id.shard]; last.chainID != id.chainID || w.isOutdated(last) {
		w.lastGapSegment = w.lastSegment + 1
	}
	w.lastBases[id.shard], w.baseCounts[id.shard] = id, recordCount
	w.baseEnds[id.shard] = w.plannedEnds[id.shard]
	delete(w.plannedSegments, id.shard)
	w.isFirstRun = false
}

// hasArrivals reports whether slots have come to shard during its chain.
func (w *writer) hasArrivals(shard int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pending[shard] != nil && w.pending[shard].arrivalNumber > 0
}

// storeBase takes a result of planBase, with the time at which the copy ended.
func (w *writer) storeBase(ctx context.Context, id baseID, copied backup.ShardCopy, document []byte, shardFile io.ReaderAt) error {
	h := header{
		Source: w.source, name: id.formatName(), time: id.time, describesMoves: true,
		documentSize: len(document), shardCount: copied.EvenShardCount, slots: copied.ListServedSlots(),
	}
	firstChunk, err := readFirstChunk(io.NewSectionReader(shardFile, 0, math.MaxInt64))
	if err == nil {
		h.cursor, _, err = kv.FindSnapshotCursor(firstChunk)
	}
	if err != nil {
		return err
	}
	if err := w.checkLastSegment(ctx); err != nil {
		return err
	}
	var encoder sync.WaitGroup
	input, output := io.Pipe()
	defer encoder.Wait()
	defer input.Close()
	encoder.Go(func() {
		payload := io.MultiReader(bytes.NewReader(document), io.NewSectionReader(shardFile, 0, math.MaxInt64))
		output.CloseWithError(writeObject(output, h, payload, w.Recipients))
	})
	if err := w.Store.CreateObject(ctx, h.name, input, -1); err != nil {
		return err
	}
	w.recordBase(id, h.cursor.CountRecords())
	return nil
}
