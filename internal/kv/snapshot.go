package kv

import (
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/wire"
)

// snapshotStepSize is the amount of data after which a step of a snapshot ends.
const snapshotStepSize = 64 << 10

// MaxSnapshotStepSize bounds the bytes that one call of Snapshot.AppendChunk appends.
const MaxSnapshotStepSize = MaxValueSize + 2*snapshotStepSize

// Snapshot encodes a State as it was at BeginSnapshot, in the format that restore.go describes.
// It shares the goroutine of the State.
type Snapshot struct {
	state    *State
	keys     keySnapshot
	requests requestSnapshot
	// header is nil once it has been written.
	header, trailer []byte
}

// BeginSnapshot starts a snapshot of the current state. The previous Snapshot must be closed.
func (s *State) BeginSnapshot() *Snapshot {
	if s.keys.snapshot != nil {
		panic("kv: BeginSnapshot was called while another Snapshot is open")
	}
	snapshot := &Snapshot{
		state:    s,
		keys:     keySnapshot{now: s.keys.now, ranges: make([]cellRange, len(s.keys.cells.arrays))},
		requests: requestSnapshot{next: s.requests.liveStart, cohorts: slices.Clone(s.requests.cohorts)},
		header:   wire.AppendUint([]byte{byte(RecordHeader), snapshotVersion}, s.keys.now),
		trailer:  binary.LittleEndian.AppendUint64([]byte{byte(RecordTrailer)}, s.GetHash()),
	}
	for class, array := range s.keys.cells.arrays {
		snapshot.keys.ranges[class].end = array.cellCount
	}
	s.keys.snapshot, s.requests.snapshot = &snapshot.keys, &snapshot.requests
	return snapshot
}

// AppendChunk appends the next records, in some tens of microseconds, and reports whether they
// were the last. It may append nothing. Any run of consecutive outputs is a valid chunk.
func (s *Snapshot) AppendChunk(buffer []byte) (extended []byte, isLast bool) {
	if !s.isOpen() {
		panic("kv: AppendChunk was called on a closed Snapshot")
	}
	buffer, s.header = append(buffer, s.header...), nil
	if !s.keys.isComplete() {
		buffer = s.keys.appendRecords(buffer, &s.state.keys)
	} else {
		buffer = s.requests.appendRecords(buffer, &s.state.requests)
	}
	if !s.keys.isComplete() || len(s.requests.cohorts) > 0 {
		return buffer, false
	}
	buffer, s.trailer = append(buffer, s.trailer...), nil
	return buffer, true
}

func (s *Snapshot) isOpen() bool { return s.state.keys.snapshot == &s.keys }

// Close ends the snapshot, complete or not. It is idempotent.
func (s *Snapshot) Close() {
	if s.isOpen() {
		s.state.keys.snapshot, s.state.requests.snapshot = nil, nil
	}
}

// keySnapshot copies the cells in memory order. A cell that is about to change before its turn is
// copied at that moment instead, so each cell is copied once, with its original contents.
type keySnapshot struct {
	now raft.LogTime
	// ranges is indexed by size class. The classes before nextClass are complete.
	ranges    []cellRange
	nextClass int
	// preserved holds the records that were copied early, in buffers of about snapshotStepSize.
	preserved [][]byte
}

// cellRange describes the cells of one size class that have yet to be copied.
type cellRange struct {
	next, end int
	// preservedBits marks the cells that were copied early. It is allocated on first use.
	preservedBits []uint64
}

func (r *cellRange) isPending(position int) bool {
	return r.next <= position && position < r.end && (r.preservedBits == nil || r.preservedBits[position/64]>>(position%64)&1 == 0)
}

func (s *keySnapshot) isComplete() bool { return s.nextClass == len(s.ranges) && len(s.preserved) == 0 }

// preserveRecord must be called before a cell is overwritten or released. s may be nil.
func (s *keySnapshot) preserveRecord(cell reference, record *keyRecord) {
	class, position := cell.getClass(), cell.getPosition()
	if s == nil || class >= len(s.ranges) || !s.ranges[class].isPending(position) {
		return
	}
	cells := &s.ranges[class]
	if cells.preservedBits == nil {
		cells.preservedBits = make([]uint64, cells.end/64+1)
	}
	cells.preservedBits[position/64] |= 1 << (position % 64)
	if len(s.preserved) == 0 || len(s.preserved[len(s.preserved)-1]) >= snapshotStepSize {
		s.preserved = append(s.preserved, nil)
	}
	last := &s.preserved[len(s.preserved)-1]
	*last = s.appendRecord(*last, record)
}

func (s *keySnapshot) appendRecord(buffer []byte, record *keyRecord) []byte {
	if record.isExpired(s.now) {
		return buffer
	}
	return append(append(buffer, byte(RecordKey)), record.encoded...)
}

// appendRecords performs one step, and takes the preserved records first to release their memory.
func (s *keySnapshot) appendRecords(buffer []byte, table *keyTable) []byte {
	budget := snapshotStepSize
	if len(s.preserved) > 0 {
		buffer = append(buffer, s.preserved[0]...)
		budget -= len(s.preserved[0])
		s.preserved[0], s.preserved = nil, s.preserved[1:]
	}
	var record keyRecord
	for budget > 0 && s.nextClass < len(s.ranges) {
		cells := &s.ranges[s.nextClass]
		if cells.next == cells.end {
			s.nextClass++
			continue
		}
		if cells.isPending(cells.next) {
			table.readRecord(newCellReference(s.nextClass, cells.next), &record)
			buffer = s.appendRecord(buffer, &record)
		}
		cells.next++
		budget -= cellSizes[s.nextClass] + 1
	}
	return buffer
}

// requestSnapshot copies a range of the request queue, whose records never change.
type requestSnapshot struct {
	next queueOffset
	// cohorts partition the rest of the range.
	cohorts []cohort
}

// isPinned reports whether the request at offset has yet to be copied. s may be nil.
func (s *requestSnapshot) isPinned(offset queueOffset) bool {
	return s != nil && len(s.cohorts) > 0 && offset >= s.next
}

func (s *requestSnapshot) appendRecords(buffer []byte, table *requestTable) []byte {
	for limit := len(buffer) + snapshotStepSize; len(buffer) < limit && len(s.cohorts) > 0; {
		buffer = wire.AppendUint(append(buffer, byte(RecordRequest)), s.cohorts[0].expiry)
		countOffset, count := len(buffer), uint16(0)
		buffer = append(buffer, 0, 0)
		for ; len(buffer) < limit && s.next < s.cohorts[0].end; count++ {
			_, encoded := table.readAt(s.next)
			buffer = append(buffer, encoded...)
			s.next = s.next.advanceOffset(len(encoded))
		}
		binary.LittleEndian.PutUint16(buffer[countOffset:], count)
		if s.next == s.cohorts[0].end {
			s.cohorts = s.cohorts[1:]
		}
	}
	return buffer
}
