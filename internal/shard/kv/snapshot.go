package kv

import (
	"encoding/binary"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// snapshotStepSize is the amount of data after which a step of a snapshot ends.
const snapshotStepSize = 64 << 10

// MaxSnapshotStepSize bounds the bytes that one call of Snapshot.AppendChunk appends.
const MaxSnapshotStepSize = MaxValueSize + 2*snapshotStepSize

// Snapshot encodes a State as it was at BeginSnapshot, in the format that snapshot_record.go describes.
// It shares the goroutine of the State.
type Snapshot struct {
	state *State
	// tables corresponds to sources, the result of State.listTables at the start. idTables is retained until Close.
	tables   [tableCount]keySnapshot
	sources  [tableCount]*keyTable
	idTables *idTables
	requests requestSnapshot
	// header includes the change log and the scripts, and is nil once it has been written.
	header, trailer []byte
}

// BeginSnapshot starts a snapshot of the current state. The previous Snapshot must be closed.
func (s *State) BeginSnapshot() *Snapshot {
	if s.keys.snapshot != nil {
		panic("kv: BeginSnapshot was called while another Snapshot is open")
	}
	snapshot := &Snapshot{
		state:    s,
		sources:  s.listTables(),
		idTables: s.idTables.retainTables(),
		requests: requestSnapshot{table: s.requests},
		header:   s.encodeSnapshotHeader(),
		trailer:  binary.LittleEndian.AppendUint64([]byte{byte(RecordTrailer)}, s.GetHash()),
	}
	snapshot.header = s.scripts.appendElements(s.changes.appendElement(s.beginFeedSnapshot(s.slots.appendElement(snapshot.header))))
	snapshot.header = s.sealed.appendElement(snapshot.header)
	for index, table := range snapshot.sources {
		table.snapshot = &snapshot.tables[index]
		*table.snapshot = keySnapshot{kind: tableKinds[index], now: table.now.value, sweepTime: table.getSweepTime(), ranges: make([]cellRange, len(table.cells.arrays))}
		for class, array := range table.cells.arrays {
			table.snapshot.ranges[class].end = array.cellCount
		}
	}
	s.resetApplyCost()
	snapshot.requests.pinQueues()
	return snapshot
}

func (s *State) encodeSnapshotHeader() []byte {
	version := s.selectSnapshotVersion()
	header := wire.AppendUint([]byte{byte(RecordHeader), version}, s.keys.now.value)
	if version >= extendedSnapshotVersion {
		s.keys.isCorrupt = s.keys.isCorrupt || !s.lastGeneration.isIntact()
		header = wire.AppendUint(header, s.lastGeneration.value)
	}
	if version >= cutsSnapshotVersion {
		header = s.clock.appendClock(header)
	}
	return header
}

// selectSnapshotVersion returns the oldest version that can hold s, because members of the previous release may receive the snapshot.
func (s *State) selectSnapshotVersion() byte {
	if s.GetTimestamp() != 0 {
		return cutsSnapshotVersion
	}
	if s.hasExtendedRecords() {
		return extendedSnapshotVersion
	}
	return snapshotVersion
}

// AppendChunk appends the next records, in some tens of microseconds, and reports whether they
// were the last. It may append nothing. Any run of consecutive outputs is a valid chunk.
func (s *Snapshot) AppendChunk(buffer []byte) (extended []byte, isLast bool) {
	if !s.isOpen() {
		panic("kv: AppendChunk was called on a closed Snapshot")
	}
	isHeaderLarge := len(s.header) > snapshotStepSize/2
	if buffer, s.header = append(buffer, s.header...), nil; isHeaderLarge {
		return buffer, false
	}
	if ring := &s.state.feed.ring; ring.isPinned() {
		return ring.appendPinned(buffer), false
	}
	if table := s.findNextTable(); table != nil {
		buffer = table.snapshot.appendRecords(buffer, table)
	} else {
		buffer = s.requests.appendRecords(buffer)
	}
	if s.findNextTable() != nil || s.requests.findNextQueue() != nil {
		return buffer, false
	}
	buffer, s.trailer = append(buffer, s.trailer...), nil
	return buffer, true
}

// findNextTable returns the first table that is not copied completely, or nil.
func (s *Snapshot) findNextTable() *keyTable {
	for _, table := range s.sources {
		if !table.snapshot.isComplete() {
			return table
		}
	}
	return nil
}

// GetRetainedSize returns the bytes of expired, deleted and overwritten data that the snapshot has yet
// to copy. State.GetMemoryUsage excludes them.
func (s *Snapshot) GetRetainedSize() int64 {
	ring := &s.state.feed.ring
	size := ring.start.offset - ring.getNeededOffset()
	for index := range s.tables {
		size += int64(s.tables[index].preservedSize)
	}
	if s.idTables != s.state.idTables {
		size += s.idTables.memoryUsage
	}
	for _, queue := range s.requests.table.queues {
		size += int64(queue.storedStart - queue.getNeededStart())
	}
	return size
}

func (s *Snapshot) isOpen() bool { return s.state.keys.snapshot == &s.tables[0] }

// Close ends the snapshot, complete or not. It is idempotent.
func (s *Snapshot) Close() {
	if s.isOpen() {
		for _, table := range s.sources {
			table.snapshot = nil
		}
		s.requests.unpinQueues()
		s.state.feed.ring.unpinUpTo(s.state.feed.ring.pinnedEnd)
		s.state.releaseTables(s.idTables)
	} else if s.idTables != nil { // The state has been closed.
		s.idTables.Release()
	}
	s.idTables = nil
}

// keySnapshot copies the cells in memory order. A cell that is about to change before its turn is
// copied at that moment instead, so each cell is copied once, with its original contents.
type keySnapshot struct {
	kind RecordKind
	// The records that have expired after sweepTime are copied as recordExpiredKey.
	now, sweepTime raft.LogTime
	// ranges is indexed by size class. The classes before nextClass are complete.
	ranges    []cellRange
	nextClass int
	// preserved holds the records that were copied early, in buffers of about snapshotStepSize.
	preserved     [][]byte
	preservedSize int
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
	previousSize := len(*last)
	*last = s.appendRecord(*last, record)
	s.preservedSize += len(*last) - previousSize
}

func (s *keySnapshot) appendRecord(buffer []byte, record *keyRecord) []byte {
	switch {
	case record.isExpired(s.sweepTime):
		return buffer
	case record.isExpired(s.now):
		return append(append(buffer, byte(recordExpiredKey)), record.encoded...)
	}
	return append(append(buffer, byte(s.kind)), record.encoded...)
}

// appendRecords performs one step, and takes the preserved records first to release their memory.
func (s *keySnapshot) appendRecords(buffer []byte, table *keyTable) []byte {
	budget := snapshotStepSize
	if len(s.preserved) > 0 {
		buffer = append(buffer, s.preserved[0]...)
		budget -= len(s.preserved[0])
		s.preservedSize -= len(s.preserved[0])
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

// requestSnapshot copies the pinned range of each request queue, whose records never change. It merges
// the ranges in order of expiry, so the output does not depend on the assignment of requests to queues.
type requestSnapshot struct{ table *requestTable }

func (s requestSnapshot) pinQueues() {
	for index := range s.table.blocks {
		s.table.blocks[index].removedAtSnapshot = s.table.blocks[index].removed
	}
	for _, queue := range s.table.queues {
		queue.pinned = requestRange{start: queue.live.start, cohorts: slices.Clone(queue.live.cohorts)}
	}
}

func (s requestSnapshot) unpinQueues() {
	for _, queue := range s.table.queues {
		queue.pinned = requestRange{}
	}
	s.table.freeUnusedBlocks()
}

// findNextQueue returns the queue with the pinned request that expires first, or nil if all are copied.
func (s requestSnapshot) findNextQueue() (next *requestQueue) {
	for _, queue := range s.table.queues {
		if cohorts := queue.pinned.cohorts; len(cohorts) > 0 && (next == nil || cohorts[0].expiry < next.pinned.cohorts[0].expiry) {
			next = queue
		}
	}
	return next
}

func (s requestSnapshot) appendRecords(buffer []byte) []byte {
	limit := len(buffer) + snapshotStepSize
	for queue := s.findNextQueue(); queue != nil && len(buffer) < limit; queue = s.findNextQueue() {
		pinned := &queue.pinned
		buffer = wire.AppendUint(append(buffer, byte(RecordRequest)), pinned.cohorts[0].expiry)
		countOffset, count := len(buffer), uint16(0)
		buffer = append(buffer, 0, 0)
		for len(buffer) < limit && pinned.start.value < pinned.cohorts[0].end {
			target := queue.getReference(pinned.start.value)
			_, encoded := s.table.readAt(target)
			if s.table.blocks[target/requestBlockSize].removedAtSnapshot.containsRequest(target) {
				limit -= len(encoded)
			} else {
				buffer, count = append(buffer, encoded...), count+1
			}
			pinned.start.setValue(pinned.start.value.advanceOffset(len(encoded)))
		}
		binary.LittleEndian.PutUint16(buffer[countOffset:], count)
		if pinned.start.value == pinned.cohorts[0].end {
			pinned.cohorts = pinned.cohorts[1:]
		}
	}
	s.table.freeUnusedBlocks()
	return buffer
}
