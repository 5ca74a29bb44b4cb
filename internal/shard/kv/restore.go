package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const snapshotVersion = 1

// RecordKind is the first byte of an element of a snapshot. A snapshot is a header, any change log, the keys in
// any order, the requests in order of expiry, and a trailer. A chunk holds whole elements.
type RecordKind uint8

// The values are part of the snapshot format.
const (
	// RecordHeader is followed by the version and the log time, as varints.
	RecordHeader RecordKind = iota + 1
	// RecordKey is followed by a keyRecord.
	RecordKey
	// RecordRequest is followed by an expiry time as a varint, a little-endian uint16 count, and
	// that many requests.
	RecordRequest
	// RecordTrailer is followed by the state hash, as a little-endian uint64.
	RecordTrailer
)

// Record is one item of a snapshot.
type Record struct {
	Kind RecordKind
	// Key and Value are set in a RecordKey, and alias the chunk.
	Key, Value []byte
	// Time is the log time of the snapshot in a RecordHeader. Otherwise it is the expiry time on
	// the same clock, or 0 for none.
	Time raft.LogTime

	request request
	// encoded is the keyRecord or the request, and aliases the chunk.
	encoded []byte
	hash    uint64
	changes *changeLog
}

// GetSlot returns the hash slot of the key that a RecordKey or RecordRequest belongs to.
func (r *Record) GetSlot() int {
	if r.Kind == RecordRequest {
		return int(r.request.slot)
	}
	return slot.ComputeSlot(r.Key)
}

// DecodeSnapshotChunk calls visit for each record of chunk, until visit returns an error.
// A chunk can be decoded without the chunks before it.
func DecodeSnapshotChunk(chunk []byte, visit func(Record) error) error {
	return decodeChunk(chunk, func(record *Record) error {
		if record.Kind == recordChangeLog {
			return nil
		}
		return visit(*record)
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
				if record.encoded = record.request.decodeRequest(chunk[len(chunk)-reader.Len():]); record.encoded == nil {
					reader.Fail("request record is truncated or has an oversized varint")
				}
				reader.ReadFixed(len(record.encoded))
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
		if version := reader.ReadUint(); version != snapshotVersion {
			reader.Fail("snapshot version %d is not the supported version %d", version, snapshotVersion)
		}
		record.Time = raft.LogTime(reader.ReadBounded(math.MaxInt64))
	case RecordKey:
		var stored keyRecord
		if !stored.decodeRecord(unread) {
			reader.Fail("key record is truncated or has a field out of range")
		}
		reader.ReadFixed(len(stored.encoded))
		record.Key, record.Value, record.Time, record.encoded = stored.key, stored.value, stored.expiry, stored.encoded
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
		s.keys.index.deferEntries()
		s.requests.index.deferEntries()
	case RecordTrailer:
		if record.hash != s.GetHash() {
			return fmt.Errorf("%w: restored state has hash %#x, but the snapshot has %#x", wire.ErrMalformed, s.GetHash(), record.hash)
		}
		return s.buildIndexes()
	case recordChangeLog:
		s.keys.changes = *record.changes
	case RecordKey:
		stored := keyRecord{value: record.Value, expiry: record.Time, encoded: record.encoded}
		s.keys.storeRecord(s.keys.addCell(s.keys.seed.computeHash(record.Key), stored.findCellClass()), &stored)
	case RecordRequest:
		s.addLiveRequest(record)
	}
	return nil
}

func (s *State) addLiveRequest(record *Record) {
	if record.Time > s.keys.now.value {
		s.requests.addEncodedRequest(record.encoded, record.Time)
	}
}

func (s *State) buildIndexes() error {
	if s.estimateIndexGrowth() > s.maxIndexGrowth {
		return ErrIndexTooLarge
	}
	var first, second keyRecord
	found := s.keys.index.buildSegments(func(firstCell, secondCell reference) bool {
		s.keys.readRecord(firstCell, &first)
		s.keys.readRecord(secondCell, &second)
		return bytes.Equal(first.key, second.key)
	})
	if found {
		return describeDuplicate("key", slot.ComputeSlot(first.key))
	}
	var stored request
	found = s.requests.index.buildSegments(func(firstRequest, secondRequest reference) bool {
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

// AddRecord adds a decoded key or request, which may come from the snapshot of another shard,
// and ignores the other kinds. record.Time must be on the log clock of s. Requests should be added
// in order of expiry, because each decrease of the expiry time may need another queue.
func (s *State) AddRecord(record *Record) error {
	switch record.Kind {
	case RecordKey:
		lookup := s.keys.findKey(record.Key)
		if lookup.isStored {
			return describeDuplicate("key", record.GetSlot())
		}
		s.keys.putRecord(&lookup, record.Key, record.Value, record.Time)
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
