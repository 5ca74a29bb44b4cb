package storage

import (
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// A segment may hold entries that a later batch has replaced. An index belongs to the last segment whose minIndex does
// not exceed it, and there to the last batch that holds it. So a reader must see every batch of that segment.

// GetStoredCommit returns the last committed index in the node's own segments. No later write changes an entry up to it.
func (s *Store) GetStoredCommit() raft.Index { return s.log.storedCommit }

// computeStoredCommit returns the result of GetStoredCommit once b is synced, after which the log ends at lastIndex.
func (b *batch) computeStoredCommit(lastIndex raft.Index) raft.Index {
	return max(b.snapshot.Index, min(max(b.commit, b.commitAck), lastIndex))
}

// LogReader reads a range of committed entries from the segments, also while the log is written.
type LogReader struct {
	store *Store
	// previous precedes the range. Its Term is read from the first part, unless isPreviousKnown.
	previous        raft.Position
	isPreviousKnown bool
	parts           []logPart
}

// logPart is a segment, and the last index to take from it.
type logPart struct {
	retainedSegment
	lastIndex raft.Index
}

// FindEntries returns a reader of the entries after previousIndex up to lastIndex, which must be at most GetStoredCommit.
// It returns false if the stored log does not reach back that far. It does not block.
func (s *Store) FindEntries(previousIndex, lastIndex raft.Index) (reader *LogReader, found bool) {
	w := &s.log
	reader = &LogReader{store: s, previous: raft.Position{Index: previousIndex}, isPreviousKnown: previousIndex == 0}
	firstIndex := previousIndex
	if previousIndex == w.snapshot.Index {
		reader.previous, reader.isPreviousKnown = w.snapshot, true
	}
	if reader.isPreviousKnown {
		firstIndex++
	}
	for _, current := range slices.Backward(appendSegmentsWithEntries(slices.Clip(w.retained), w.segments)) {
		if current.minIndex > lastIndex {
			continue
		}
		reader.parts = append(reader.parts, logPart{current, lastIndex})
		if current.minIndex <= firstIndex {
			slices.Reverse(reader.parts)
			return reader, true
		}
		if !defect.StoredLogKeepsReplaced {
			lastIndex = current.minIndex - 1
		}
	}
	return nil, false
}

// GetSize returns the size of the segments that hold the range.
func (r *LogReader) GetSize() (size int64) {
	for _, part := range r.parts {
		size += part.endOffset
	}
	return size
}

// ReadEntries returns the first entries of the range, of which there is at least one, and the position before them. It
// reads whole segments until it has a quarter of sizeLimit bytes, and takes at most about sizeLimit from each. It blocks.
func (r *LogReader) ReadEntries(sizeLimit int64) (previous raft.Position, entries []raft.Entry, err error) {
	nextIndex, omittedCount := r.previous.Index, 1
	if r.isPreviousKnown {
		nextIndex, omittedCount = nextIndex+1, 0
	}
	var reader sectorReader
	for _, part := range r.parts {
		if len(entries) > omittedCount && measureMemory(entries) >= sizeLimit/4 {
			break
		}
		added, isComplete, err := r.store.readPart(&reader, &part, nextIndex, sizeLimit)
		if err != nil {
			return raft.Position{}, nil, r.store.wrapError(err)
		}
		if entries, nextIndex = append(entries, added...), nextIndex+raft.Index(len(added)); !isComplete {
			break
		}
	}
	if len(entries) <= omittedCount {
		return raft.Position{}, nil, r.store.wrapError(formatDamage("the stored log lacks index %d", nextIndex))
	}
	if r.isPreviousKnown {
		return r.previous, entries, nil
	}
	return raft.Position{Index: entries[0].Index, Term: entries[0].Term}, entries[1:], nil
}

func measureMemory(entries []raft.Entry) int64 {
	return measureData(entries) + int64(len(entries))*entryOverhead
}

// readPart returns the consecutive entries of part from firstIndex on, and reports whether they reach its lastIndex.
func (s *Store) readPart(reader *sectorReader, part *logPart, firstIndex raft.Index, sizeLimit int64) (entries []raft.Entry, isComplete bool, err error) {
	file, err := s.directory.Open(part.getName())
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	var assembler batchAssembler
	var size int64
	var damage error
	nextOffset := int64(firstBatchOffset)
	err = reader.readSectors(file, part.id, firstBatchOffset, part.endOffset, func(current sector, offset int64) {
		if damage != nil || !assembler.addSector(current) || offset-current.index*vfs.SectorSize != nextOffset {
			return
		}
		var decoded batch
		decoded, damage = decodeBatch(assembler.payload)
		nextOffset = vfs.RoundUpToBlock(offset + vfs.SectorSize)
		keptCount := len(entries)
		if decoded.discardsLog {
			keptCount = 0
		} else if len(decoded.entries) > 0 && !defect.StoredLogKeepsReplaced {
			keptCount = min(keptCount, int(max(decoded.entries[0].Index, firstIndex)-firstIndex))
		}
		size, entries = size-measureMemory(entries[keptCount:]), entries[:keptCount]
		for _, entry := range decoded.entries {
			if entry.Index == firstIndex+raft.Index(len(entries)) && entry.Index <= part.lastIndex && (size < sizeLimit || len(entries) < 2) {
				size, entries = size+int64(len(entry.Data)+entryOverhead), append(entries, entry)
			}
		}
	})
	if err == nil && (damage != nil || nextOffset != part.endOffset) {
		err = errors.Join(formatDamage("%s lacks a valid batch at offset %d", part.getName(), nextOffset), damage)
	}
	return entries, firstIndex+raft.Index(len(entries)) > part.lastIndex, err
}
