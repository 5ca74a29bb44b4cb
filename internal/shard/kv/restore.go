package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
)

// DecodeSnapshotChunk calls visit for each record of chunk, until visit returns an error.
// A chunk can be decoded without the chunks before it.
func DecodeSnapshotChunk(chunk []byte, visit func(Record) error) error {
	return decodeChunk(chunk, func(record *Record) error {
		switch record.Kind {
		case recordChangeLog, recordScript, recordFeedHeader, recordFeedData, recordExpiredKey, recordSlots, recordMoveTail:
			return nil
		case recordSealedSets:
			return nil
		case RecordSealedID:
			return visitFilePart(record.Value, visit)
		case recordLongPayment:
			record.Kind, record.isLong = RecordPayment, true
			return visit(*record)
		default:
			return visit(*record)
		}
	})
}

// decodeChunk reuses one Record for all calls of visit.
func decodeChunk(chunk []byte, visit func(*Record) error) error {
	reader := wire.NewReader(chunk)
	var record Record
	for reader.Len() > 0 {
		record = Record{Kind: RecordKind(reader.ReadFixed(1)[0])}
		count := readElement(&reader, chunk[len(chunk)-reader.Len():], &record)
		for range count {
			if record.Kind == RecordRequest && !record.readRequest(&reader, chunk) || reader.Err() != nil {
				break
			}
			if err := visit(&record); err != nil {
				return err
			}
		}
	}
	return reader.Err()
}

// readRequest reads the next request of an element of chunk, and reports whether it is valid.
func (r *Record) readRequest(reader *wire.Reader, chunk []byte) (isValid bool) {
	if r.stored.encoded = r.request.decodeRequest(chunk[len(chunk)-reader.Len():]); r.stored.encoded == nil {
		reader.Fail("request record is truncated or has an oversized varint")
	}
	reader.ReadFixed(len(r.stored.encoded))
	return reader.Err() == nil
}

// readElement reads an element, except its requests, and returns the number of its records.
// unread holds the remaining bytes of reader.
func readElement(reader *wire.Reader, unread []byte, record *Record) (count int) {
	switch record.Kind {
	case RecordHeader:
		version := reader.ReadUint()
		if version != baseSnapshotVersion && (version < snapshotVersion || version > cutsSnapshotVersion) {
			reader.Fail("snapshot version %d is not one of the supported versions %d and %d to %d", version, baseSnapshotVersion, snapshotVersion, cutsSnapshotVersion)
		}
		if record.Time = raft.LogTime(reader.ReadBounded(math.MaxInt64)); version >= extendedSnapshotVersion {
			record.lastGeneration = Generation(reader.ReadUint())
		}
		if version >= cutsSnapshotVersion {
			record.Timestamp, record.limitOffset = readTimestamp(reader), WallTime(reader.ReadInt())
		}
	case RecordKey, RecordHolds, RecordPayment, recordLongPayment, recordExpiredKey:
		record.readTableRecord(reader, unread)
	case RecordRequest:
		record.Time = raft.LogTime(reader.ReadBounded(math.MaxInt64))
		if field := reader.ReadFixed(2); field != nil {
			return int(binary.LittleEndian.Uint16(field))
		}
	case RecordTrailer:
		if field := reader.ReadFixed(8); field != nil {
			record.hash = binary.LittleEndian.Uint64(field)
		}
	case recordChangeLog:
		record.changes = readChangeLog(reader)
	case recordFeedHeader:
		record.feedHeader = readFeedHeader(reader)
	case recordSealedSets, RecordSealedID, recordFeedData, recordScript, recordSlots, recordMoveTail:
		record.Value = reader.ReadBytes()
	default:
		reader.Fail("snapshot record kind %d is unknown", record.Kind)
	}
	return 1
}

// checkRecordOrder must precede the restore of each run of records.
func (s *State) checkRecordOrder(kind RecordKind) error {
	previous := s.lastRestored
	if (kind == RecordHeader) != (previous == 0) || previous == RecordTrailer {
		return fmt.Errorf("%w: snapshot record of kind %d follows kind %d", wire.ErrMalformed, kind, previous)
	}
	s.lastRestored = kind
	return nil
}

// restoreRecord takes the elements that are neither in a table nor requests (restore_chunks.go).
func (s *State) restoreRecord(record *Record) error {
	switch record.Kind {
	case RecordHeader:
		s.AdvanceTime(record.Time)
		s.observeGeneration(record.lastGeneration)
		s.clock = commitClock{newMirrored(record.Timestamp), newMirrored(record.limitOffset)}
	case RecordTrailer:
		if record.hash != s.GetHash() {
			return fmt.Errorf("%w: restored state has hash %#x, but the snapshot has %#x", wire.ErrMalformed, s.GetHash(), record.hash)
		}
		s.feedParser = frameParser{}
	case recordChangeLog:
		s.changes = *record.changes
	case recordSlots:
		return s.restoreSlots(record.Value)
	case recordMoveTail:
		return s.restoreMoveTail(record.Value)
	case recordSealedSets:
		return s.sealed.restoreSets(record.Value)
	case RecordSealedID:
		return s.sealed.restoreFilePart(record.Value)
	case recordScript:
		s.scripts.addScript(record.Value)
	case recordFeedHeader:
		s.restoreFeedHeader(record.feedHeader)
	case recordFeedData:
		return s.feedParser.parseFrames(record.Value, func(encoded []byte, _ uint64) { s.feed.ring.appendRecord(encoded) })
	}
	return nil
}

// getTable returns the table of one of tableKinds, or of recordExpiredKey.
func (s *State) getTable(kind RecordKind) *keyTable {
	if kind == recordExpiredKey {
		return &s.keys
	}
	return s.listTables()[slices.Index(tableKinds[:], kind)]
}

// selectTable is getTable for a record that is being added.
func (s *State) selectTable(kind RecordKind, expiry raft.LogTime) *keyTable {
	if kind == RecordPayment {
		return s.selectPaymentTable(expiry, false)
	}
	return s.getTable(kind)
}

func (s *State) addLiveRequest(record *Record) {
	if record.Time > s.keys.now.value {
		s.requests.addEncodedRequest(record.stored.encoded, record.Time)
	}
}

func (s *State) buildIndexes(runner parallel.Runner) error {
	if s.estimateIndexGrowth() > s.maxIndexGrowth {
		return ErrIndexTooLarge
	}
	if err := s.sealed.openFiles(runner); err != nil {
		return err
	}
	for index, table := range s.listTables() {
		readRecord := func(cell reference) (record keyRecord) {
			table.readRecord(cell, &record)
			return record
		}
		if cell, found := table.index.buildSegments(runner, func(first, second reference) bool { return bytes.Equal(readRecord(first).key, readRecord(second).key) }); found {
			encoded := readRecord(cell).encoded
			duplicate, reader := Record{Kind: tableKinds[index]}, wire.NewReader(encoded)
			duplicate.readTableRecord(&reader, encoded)
			return describeDuplicate("key", duplicate.GetSlot())
		}
	}
	target, found := s.requests.index.buildSegments(runner, func(first, second reference) bool {
		return requestDigest(s.requests.getMemoryAt(first)) == requestDigest(s.requests.getMemoryAt(second)) && !defect.NoDeduplication
	})
	if found {
		stored, _ := s.requests.readAt(target)
		return describeDuplicate("request ID", int(stored.slot))
	}
	return nil
}

func describeDuplicate(itemName string, hashSlot int) error {
	return fmt.Errorf("%w: a %s of slot %d occurs twice", wire.ErrMalformed, itemName, hashSlot)
}

// AddRecord adds a decoded record, which may come from the snapshot of another shard. The header of each
// snapshot must be added too, and a trailer is ignored. record.Time must be on the log clock of s. Requests should be added
// in order of expiry, because each decrease of the expiry time may need another queue.
func (s *State) AddRecord(record *Record) error {
	s.sealed.isMerging = s.sealed.isMerging || record.Kind == RecordSealedID
	if s.sealed.isMerging && (record.Kind == RecordSealedID || record.Kind == RecordPayment || record.Kind == RecordRequest) {
		return s.mergeRecord(record)
	}
	switch record.Kind {
	case RecordHeader:
		s.observeGeneration(record.lastGeneration)
		s.ObserveTimestamp(record.Timestamp)
	case RecordKey, RecordHolds, RecordPayment:
		table := s.selectTable(record.Kind, record.Time)
		if record.isLong {
			table = &s.longPayments
		}
		lookup := table.findKey(record.stored.key)
		if lookup.isStored {
			return describeDuplicate("key", record.GetSlot())
		}
		table.putRecord(&lookup, record.stored.key, record.stored.replaceExpiry(record.Time))
		s.holds.holdCount += record.holdCount
	case RecordRequest:
		if _, found := s.requests.findRequest(record.request.digest); found && !defect.NoDeduplication {
			return describeDuplicate("request ID", record.GetSlot())
		}
		s.addLiveRequest(record)
	}
	return nil
}

// CheckRestored returns an error unless RestoreChunk has reached the trailer of a snapshot.
func (s *State) CheckRestored() error {
	if s.lastRestored != RecordTrailer {
		return fmt.Errorf("%w: the snapshot ends before its trailer", wire.ErrMalformed)
	}
	return nil
}
