package kv

import (
	"cmp"
	"errors"
	"slices"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
)

// SetWrite writes the file of one SealedSet. The caller must call WriteFile on any goroutine, and then State.CompleteSetWrite or Release.
type SetWrite struct {
	directory   *idfile.Directory
	set         *SealedSet
	id          idfile.ID
	recordCount int
	tables      *idTables
	file        *idfile.File
}

// BeginSetWrite returns the write of the oldest set without a file, or nil. No other may be in progress.
func (s *State) BeginSetWrite() *SetWrite {
	if len(s.sealed.unwritten) == 0 {
		return nil
	}
	set := s.sealed.unwritten[0]
	s.sealed.verifySet(set)
	return &SetWrite{directory: s.sealed.getDirectory(), set: set, id: set.id, recordCount: set.recordCount, tables: set.tables.retainTables()}
}

// IsMemoryError reports whether err describes corrupt memory, and no failure of a disk.
func IsMemoryError(err error) bool {
	return errors.Is(err, errChecksumMismatch) || errors.Is(err, idfile.ErrCorruptSummary)
}

type sortEntry struct {
	key    idfile.SortKey
	handle recordHandle
}

// WriteFile blocks. It returns an error for which IsMemoryError is true, unless the records have the hash that was sealed.
func (w *SetWrite) WriteFile() error {
	builder, err := w.addRecords()
	if err == nil {
		w.file, err = builder.CommitFile()
	}
	return err
}

// addRecords sorts outside the Go heap, so that this memory is free before the filter is built.
func (w *SetWrite) addRecords() (*idfile.Builder, error) {
	var memory region
	defer memory.freeMemory()
	memory.growMemory(w.recordCount * int(unsafe.Sizeof(sortEntry{})))
	entries := unsafe.Slice((*sortEntry)(unsafe.Pointer(unsafe.SliceData(memory.data))), w.recordCount)[:0]
	var scale idfile.ExpiryScale
	expiries, _ := w.tables.visitRecords(func(handle recordHandle, slotNumber int, record idfile.Record) {
		entries = append(entries, sortEntry{idfile.ComputeSortKey(slotNumber, record.Data), handle})
		scale.AddExpiry(record.Expiry)
	})
	// A payment precedes the request with its key.
	slices.SortFunc(entries, func(left, right sortEntry) int {
		if left.key != right.key {
			return cmp.Compare(left.key, right.key)
		}
		return cmp.Compare(left.handle, right.handle)
	})
	builder, err := w.directory.CreateBuilder(w.id, w.recordCount, scale)
	if err != nil {
		return nil, err
	}
	remainingHash := w.id.Hash
	for index := 0; index < len(entries) && err == nil; index++ {
		record, hash := w.tables.readRecord(entries[index].handle, expiries)
		if remainingHash -= hash; !isValidSealedRecord(record) || entries[index].key != idfile.ComputeSortKey(getSealedSlot(record), record.Data) {
			err = errChecksumMismatch
		} else {
			err = builder.AddRecord(entries[index].key, record)
		}
	}
	if err == nil && (remainingHash != 0 || len(entries) != w.recordCount) {
		err = errChecksumMismatch
	}
	if err != nil {
		builder.AbortFile()
	}
	return builder, err
}

// Release implements Resource.
func (w *SetWrite) Release() {
	if w.tables.Release(); w.file != nil {
		w.file.Close()
	}
}

// CompleteSetWrite replaces the tables of a set by its file, after WriteFile has succeeded. It ends w.
func (s *State) CompleteSetWrite(w *SetWrite) {
	t, set := &s.sealed, w.set
	t.copyPinnedRecords(set)
	t.unused = append(t.unused, w.tables, set.tables, set)
	set.file, set.tables, t.unwritten = w.file, nil, t.unwritten[1:]
	t.summarizeSets()
}

// WriteSealedSets writes all files that s lacks, and frees their tables. It blocks, so it is for a state outside a node.
func (s *State) WriteSealedSets() error {
	for w := s.BeginSetWrite(); w != nil; w = s.BeginSetWrite() {
		if err := w.WriteFile(); err != nil {
			w.Release()
			return err
		}
		s.CompleteSetWrite(w)
	}
	for _, resource := range s.TakeUnusedResources() {
		resource.Release()
	}
	return nil
}

// Scrub verifies the next part of one file. The caller must call VerifyPart on any goroutine, and then CompleteScrub.
type Scrub struct {
	set        *SealedSet
	nextOffset int64
}

// BeginScrub returns the check of the file that turn selects, or nil.
func (s *State) BeginScrub(turn int) *Scrub {
	sets := s.sealed.sets
	if len(sets) == 0 || sets[turn%len(sets)].file == nil {
		return nil
	}
	set := sets[turn%len(sets)]
	return &Scrub{set.retainSet(), set.scrubOffset}
}

// VerifyPart blocks. It also reports damage to the idfile.Directory.
func (s *Scrub) VerifyPart() (err error) {
	defer s.set.Release()
	s.nextOffset, err = s.set.file.ScrubFile(s.nextOffset)
	return err
}

// CompleteScrub lets the next Scrub of the file continue.
func (s *Scrub) CompleteScrub() { s.set.scrubOffset = s.nextOffset }
