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
)

// DecodeSnapshotChunk calls visit for each record of chunk, until visit returns an error.
// A chunk can be decoded without the chunks before it.
func DecodeSnapshotChunk(chunk []byte, visit func(Record) error) error {
	return decodeChunk(chunk, func(record *Record) error {
		switch record.Kind {
		case recordChangeLog, recordScript, recordFeedHeader, recordFeedData, recordExpiredKey, recordSlots:
			return nil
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
			if record.Kind == RecordRequest {
				if record.stored.encoded = record.request.decodeRequest(chunk[len(chunk)-reader.Len():]); record.stored.encoded == nil {
					reader.Fail("request record is truncated or has an oversized varint")
				}
				reader.ReadFixed(len(record.stored.encoded))
			}
			if reader.Err() != nil {
				break
			}
			if err := visit(&record); err != nil {
				return err
			}
		}
	}
	return reader.Err()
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
	case RecordKey, RecordHolds, RecordPayment, recordExpiredKey:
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
	case recordFeedData, recordScript, recordSlots:
		record.Value = reader.ReadBytes()
	default:
		reader.Fail("snapshot record kind %d is unknown", record.Kind)
	}
	return 1
}

// RestoreChunk adds the next chunk of a snapshot to a new State. With the last chunk it builds the
// indexes and verifies the state hash. Until then, and after an error, s answers no lookup.
func (s *State) RestoreChunk(chunk []byte) error {
	return decodeChunk(chunk, s.restoreRecord)
}

func (s *State) restoreRecord(record *Record) error {
	previous := s.lastRestored
	if (record.Kind == RecordHeader) != (previous == 0) || previous == RecordTrailer {
		return fmt.Errorf("%w: snapshot record of kind %d follows kind %d", wire.ErrMalformed, record.Kind, previous)
	}
	s.lastRestored = record.Kind
	switch record.Kind {
	case RecordHeader:
		s.AdvanceTime(record.Time)
		s.observeGeneration(record.lastGeneration)
		s.clock = commitClock{newMirrored(record.Timestamp), newMirrored(record.limitOffset)}
		for _, table := range s.listTables() {
			table.index.deferEntries()
		}
		s.requests.index.deferEntries()
	case RecordTrailer:
		if record.hash != s.GetHash() {
			return fmt.Errorf("%w: restored state has hash %#x, but the snapshot has %#x", wire.ErrMalformed, s.GetHash(), record.hash)
		}
		s.feedParser = frameParser{}
		return s.buildIndexes()
	case recordChangeLog:
		s.changes = *record.changes
	case recordSlots:
		return s.restoreSlots(record.Value)
	case recordScript:
		s.scripts.addScript(record.Value)
	case recordFeedHeader:
		s.restoreFeedHeader(record.feedHeader)
	case recordFeedData:
		return s.feedParser.parseFrames(record.Value, func(encoded []byte, _ uint64) { s.feed.ring.appendRecord(encoded) })
	case RecordKey, RecordHolds, RecordPayment, recordExpiredKey:
		table := s.getTable(record.Kind)
		table.storeRecord(table.addCell(table.seed.computeHash(record.stored.key), record.stored.findCellClass()), &record.stored)
		s.holds.holdCount += record.holdCount
		if !s.hasExtendedRecords() && record.stored.descriptor != 0 && hasExtendedAttributes(record.stored.getAttributes()) {
			s.keys.hasUndeclaredAttributes = true
		}
	case RecordRequest:
		s.addLiveRequest(record)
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

func (s *State) addLiveRequest(record *Record) {
	if record.Time > s.keys.now.value {
		s.requests.addEncodedRequest(record.stored.encoded, record.Time)
	}
}

func (s *State) buildIndexes() error {
	if s.estimateIndexGrowth() > s.maxIndexGrowth {
		return ErrIndexTooLarge
	}
	for index, table := range s.listTables() {
		var first, second keyRecord
		if table.index.buildSegments(func(firstCell, secondCell reference) bool {
			table.readRecord(firstCell, &first)
			table.readRecord(secondCell, &second)
			return bytes.Equal(first.key, second.key)
		}) {
			duplicate, reader := Record{Kind: tableKinds[index]}, wire.NewReader(first.encoded)
			duplicate.readTableRecord(&reader, first.encoded)
			return describeDuplicate("key", duplicate.GetSlot())
		}
	}
	var stored request
	found := s.requests.index.buildSegments(func(firstRequest, secondRequest reference) bool {
		stored, _ = s.requests.readAt(firstRequest)
		other, _ := s.requests.readAt(secondRequest)
		return stored.digest == other.digest && !defect.NoDeduplication
	})
	if found {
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
	switch record.Kind {
	case RecordHeader:
		s.observeGeneration(record.lastGeneration)
		s.ObserveTimestamp(record.Timestamp)
	case RecordKey, RecordHolds, RecordPayment:
		table := s.getTable(record.Kind)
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
