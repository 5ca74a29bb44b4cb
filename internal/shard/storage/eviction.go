package storage

import (
	"cmp"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The log can be twice as large as the data. Beyond Options.MaxReplaySize, a load evicts the commands of the
// oldest entries from memory, and reads them again when they are needed.

// evictEntries frees the data of the oldest entries until maxDataSize bytes remain.
func (r *logReplay) evictEntries() {
	for ; r.maxDataSize > 0 && r.dataSize > r.maxDataSize; r.evictedCount++ {
		entry := &r.entries[r.evictedCount]
		r.dataSize -= int64(len(entry.Data))
		if entry.Type == raft.EntryCommands {
			entry.Data = nil
		}
	}
}

func measureData(entries []raft.Entry) (size int64) {
	for index := range entries {
		size += int64(len(entries[index].Data))
	}
	return size
}

// GetEvictedIndex returns the index up to which Entries may lack their commands. It is at most Commit.
func (c *Contents) GetEvictedIndex() raft.Index {
	return c.Snapshot.Index + raft.Index(len(c.evictedBatches))
}

// VisitCommitted calls visit with each complete entry of contents up to its Commit. It blocks. Call it after
// LoadContents and before AppendWrite.
func (s *Store) VisitCommitted(contents *Contents, visit func(*raft.Entry) error) error {
	var visitErr error
	err := s.runUnlessClosed(func() error {
		return s.visitEntries(contents, 0, int(contents.Commit-contents.Snapshot.Index), func(entry *raft.Entry) error {
			visitErr = visit(entry)
			return visitErr
		})
	})
	return cmp.Or(visitErr, err)
}

// reloadUncommitted completes the evicted entries that are not committed.
func (s *Store) reloadUncommitted(contents *Contents) error {
	// omitInvalidData may have removed entries.
	contents.evictedBatches = contents.evictedBatches[:min(len(contents.evictedBatches), len(contents.Entries))]
	committedCount := int(contents.Commit - contents.Snapshot.Index)
	if committedCount >= len(contents.evictedBatches) {
		return nil
	}
	err := s.visitEntries(contents, committedCount, len(contents.evictedBatches), func(entry *raft.Entry) error {
		contents.Entries[entry.Index-contents.Snapshot.Index-1] = *entry
		return nil
	})
	contents.evictedBatches = contents.evictedBatches[:committedCount]
	return err
}

// visitEntries calls visit with the complete form of each of contents.Entries[start:end].
func (s *Store) visitEntries(contents *Contents, start, end int, visit func(*raft.Entry) error) (visitErr error) {
	next, evictedEnd := start, min(end, len(contents.evictedBatches))
	visitBatch := func(assembler *batchAssembler) {
		if next >= evictedEnd || assembler.batchNumber != contents.evictedBatches[next] {
			return
		}
		decoded, err := decodeBatch(assembler.payload)
		for index := 0; err == nil && visitErr == nil && index < len(decoded.entries) && next < evictedEnd; index++ {
			actual, expected := &decoded.entries[index], &contents.Entries[next]
			if assembler.batchNumber == contents.evictedBatches[next] &&
				actual.Index == expected.Index && actual.Term == expected.Term && actual.Checksum == expected.Checksum {
				visitErr = visit(actual)
				next++
			}
		}
	}
	var reader sectorReader
	for _, record := range s.manifest.Load().segments {
		if next >= evictedEnd || visitErr != nil {
			break
		}
		// The first pass has recorded any damage, and none lies in a batch that it accepted.
		if err := s.readBatches(&reader, record, visitBatch); err != nil && !isDamage(err) {
			return err
		}
	}
	if visitErr == nil && next < evictedEnd {
		return fmt.Errorf("batch %d with entry %d has changed during the load", contents.evictedBatches[next], contents.Entries[next].Index)
	}
	for ; visitErr == nil && next < end; next++ {
		visitErr = visit(&contents.Entries[next])
	}
	return visitErr
}

// readBatches calls visit whenever the assembler holds a complete batch of the segment.
func (s *Store) readBatches(reader *sectorReader, record segmentRecord, visit func(*batchAssembler)) error {
	file, err := s.directory.Open(record.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	var assembler batchAssembler
	return reader.readSectors(file, record.id, firstBatchOffset, record.size, func(next sector, _ int64) {
		if assembler.addSector(next) {
			visit(&assembler)
		}
	})
}
