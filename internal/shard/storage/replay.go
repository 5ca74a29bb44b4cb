package storage

import (
	"cmp"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// logReplay is the result of reading every sector of the log. It applies the batches with
// consecutive numbers from the first one, the prefix, which is a state that the node once held.
type logReplay struct {
	reader    sectorReader
	assembler batchAssembler
	segments  []*segment
	// damage is the first problem that a torn final batch does not explain.
	damage error

	// newest is the complete batch with the highest number, even beyond a gap.
	newest       batch
	newestNumber uint64

	// nextBatch numbers the batch that extends the prefix. 0 accepts any number.
	nextBatch uint64
	// last is the last batch of the prefix. It ends at tailOffset in tailSegment.
	last        batch
	tailSegment *segment
	tailOffset  int64
	entries     []raft.Entry
	logSize     int64
	// hasDiscardedLog is true if a batch of the prefix has discarded the log, and so the retained segments.
	hasDiscardedLog bool
	// writeTime is that of the last complete batch.
	writeTime int64

	// batchNumbers holds the batch of each of entries. The first evictedCount entries are evicted (eviction.go),
	// and the data of the others has dataSize bytes.
	batchNumbers          []uint64
	evictedCount          int
	dataSize, maxDataSize int64

	// The valid sectors after the prefix lie in tornSegment, from tornStart to tornEnd.
	tornSegment        *segment
	tornStart, tornEnd int64
}

func (s *Store) replayLog(m *manifest) (*logReplay, error) {
	var buffer loadBuffer
	defer buffer.freeMemory()
	replay := &logReplay{nextBatch: m.firstBatch, maxDataSize: s.options.MaxReplaySize}
	for _, record := range m.segments {
		header, err := s.readSegmentHeader(record.sequence)
		if err == nil && header.id != record.id {
			err = formatDamage("%s is not the segment that the manifest lists", record.getName())
		}
		if err := replay.recordIfDamage(cmp.Or(err, checkSegmentSize(record, header.size))); err != nil {
			return nil, err
		}
		replay.reader.buffer = buffer.selectBuffer(record.size, replay.reader.buffer)
		if err := replay.recordIfDamage(replay.replaySegment(s.directory, record)); err != nil {
			return nil, err
		}
	}
	if replay.newestNumber < m.syncedBatch {
		replay.recordDamage(describeMissingBatch(m.syncedBatch))
		replay.newest.state = m.state
	}
	return replay, nil
}

func (r *logReplay) recordDamage(damage error) { r.damage = cmp.Or(r.damage, damage) }

// recordIfDamage records err if it is damage, and otherwise returns it.
func (r *logReplay) recordIfDamage(err error) error {
	if !isDamage(err) {
		return err
	}
	r.recordDamage(err)
	return nil
}

func (r *logReplay) replaySegment(directory vfs.Directory, record segmentRecord) error {
	file, err := directory.Open(record.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	current := &segment{segmentRecord: record, firstBatch: r.nextBatch}
	r.segments = append(r.segments, current)
	return r.reader.readSectors(file, record.id, firstBatchOffset, record.size, func(next sector, offset int64) {
		if r.damage == nil {
			r.damage = r.checkSector(current, next, offset)
		}
		if r.assembler.addSector(next) {
			r.writeTime = next.getWriteTime()
			r.completeBatch(current, vfs.RoundUpToBlock(offset+vfs.SectorSize))
		}
	})
}

// checkSector accepts a valid sector only if it belongs to the batch that directly follows the
// prefix. Only one batch is unsynced at a time, so a sector of any later batch proves that an
// incomplete batch had been synced.
func (r *logReplay) checkSector(current *segment, next sector, offset int64) error {
	if next.kind == sectorBlank {
		return nil
	}
	if next.kind == sectorCorrupt {
		return describeCorruptSector(current.segmentRecord, offset)
	}
	expectedStart := int64(firstBatchOffset)
	if current == r.tailSegment {
		expectedStart = r.tailOffset
	}
	isExpected := (r.nextBatch == 0 || next.batchNumber == r.nextBatch) && offset-next.index*vfs.SectorSize == expectedStart
	if !isExpected || r.tornSegment != nil && r.tornSegment != current {
		return formatDamage("%s has batch %d at offset %d, but batch %d is incomplete", current.getName(), next.batchNumber, offset, r.nextBatch)
	}
	r.tornSegment, r.tornStart, r.tornEnd = current, expectedStart, vfs.RoundUpToBlock(offset+vfs.SectorSize)
	return nil
}

func (r *logReplay) completeBatch(current *segment, end int64) {
	number := r.assembler.batchNumber
	decoded, err := decodeBatch(r.assembler.payload)
	if err != nil {
		r.recordDamage(formatDamage("%s, batch %d: %v", current.getName(), number, err))
		return
	}
	if number > r.newestNumber {
		r.newest, r.newestNumber = decoded, number
	}
	if r.nextBatch != 0 && number != r.nextBatch {
		return
	}
	if decoded.snapshot != r.last.snapshot {
		r.logSize = 0
	}
	r.logSize += getFramedSize(len(r.assembler.payload))
	// An earlier release may have written such a batch in the middle of a segment.
	if current != r.tailSegment && decoded.replacesEpoch(r.last.snapshot, len(r.entries) > 0) {
		markReplaced(r.segments[:len(r.segments)-1], r.last.snapshot, decoded.snapshot.Term.GetEpoch())
	}
	r.applyEntries(&decoded, number)
	recordEntries(r.segments, decoded.discardsLog, decoded.getFirstIndex(), decoded.getLastIndex(), end)
	r.hasDiscardedLog = r.hasDiscardedLog || decoded.discardsLog
	r.last, r.nextBatch, r.tailSegment, r.tailOffset, r.tornSegment = decoded, number+1, current, end, nil
}

func (r *logReplay) applyEntries(b *batch, number uint64) {
	if b.discardsLog {
		r.truncateEntries(0)
	}
	if len(b.entries) == 0 {
		return
	}
	keptCount := 0
	if len(r.entries) > 0 && b.entries[0].Index > r.entries[0].Index {
		// After a gap, which a snapshot covers, the earlier entries are obsolete.
		if distance := b.entries[0].Index - r.entries[0].Index; distance <= raft.Index(len(r.entries)) {
			keptCount = int(distance)
		}
	}
	r.truncateEntries(keptCount)
	r.entries, r.dataSize = append(r.entries, b.entries...), r.dataSize+measureData(b.entries)
	for range b.entries {
		r.batchNumbers = append(r.batchNumbers, number)
	}
	r.evictEntries()
}

func (r *logReplay) truncateEntries(keptCount int) {
	r.dataSize -= measureData(r.entries[max(keptCount, r.evictedCount):])
	clear(r.entries[keptCount:])
	r.entries, r.batchNumbers, r.evictedCount = r.entries[:keptCount], r.batchNumbers[:keptCount], min(r.evictedCount, keptCount)
}

// recordEntries accounts for a batch that ends at endOffset in the last of segments. Both indexes are 0 if it has no entries.
func recordEntries(segments []*segment, discardsLog bool, minIndex, maxIndex raft.Index, endOffset int64) {
	if discardsLog {
		for _, earlier := range segments {
			earlier.minIndex, earlier.maxIndex = 0, 0
		}
	}
	last := segments[len(segments)-1]
	last.maxIndex = max(last.maxIndex, maxIndex)
	last.addBatch(minIndex, endOffset)
}

// buildContents joins the prefix to the snapshot that was restored. After damage the two may be
// of different ages; the entries are then kept only if they provably continue the snapshot.
func (r *logReplay) buildContents(snapshot raft.SnapshotMetadata) Contents {
	contents := Contents{State: r.newest.state, Snapshot: snapshot, Commit: snapshot.Index}
	start := slices.IndexFunc(r.entries, func(entry raft.Entry) bool { return entry.Index > snapshot.Index })
	if start < 0 {
		return contents
	}
	if r.entries[start].Index != snapshot.Index+1 {
		r.recordDamage(formatDamage("the log starts at index %d, but the snapshot ends at index %d", r.entries[start].Index, snapshot.Index))
		return contents
	}
	if snapshot.Index == 0 || r.last.snapshot == snapshot.Position || start > 0 && r.entries[start-1].Term == snapshot.Term {
		contents.Entries = slices.Clone(r.entries[start:])
		if start < r.evictedCount {
			contents.evictedBatches = r.batchNumbers[start:r.evictedCount]
		}
		contents.Commit = min(max(r.last.commit, snapshot.Index), contents.getLastIndex())
	}
	return contents
}
