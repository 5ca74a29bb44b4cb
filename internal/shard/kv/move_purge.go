package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// The order of records differs between replicas, so the leader names the ones to purge in the log.

// purgeScan is a pass over all records. It visits the cells of each size class from the last to the first, so no removal hides a record from it.
type purgeScan struct {
	// purgeNumber is that of the slot table when the pass began, or 0 before the first.
	purgeNumber uint64
	// unapplied holds the hashes of this pass's steps that have not been applied.
	unapplied map[uint64]bool
	// names is the Data of the next step. valueSize sums up the values of those records, which their removal verifies.
	names     []byte
	valueSize int
	// cells and requests hold what the pass has yet to visit.
	cells    []cellCursor
	requests []queueCursor
}

type cellCursor struct{ tableIndex, class, cellCount int }

type queueCursor struct {
	queue       *requestQueue
	offset, end queueOffset
}

// NeedsPurge reports whether some slot is in SlotPurging.
func (s *State) NeedsPurge() bool {
	return s.slots != nil && s.slots.needsPurge
}

// ContinuePurge continues a pass for some tens of microseconds, and returns a step before its cost far exceeds maxSize. That is
// StepEndPurge once all steps of a pass have been applied. If some are lacking although none is in flight, it begins another
// pass. It requires NeedsPurge.
func (s *State) ContinuePurge(maxSize int, hasStepsInFlight bool) (step MoveStep, found bool) {
	const visitCount = 512
	t, scan := s.slots, &s.slots.purge
	switch {
	case scan.purgeNumber != t.PurgeNumber:
		s.beginPurgeScan()
	case !scan.isComplete():
	case hasStepsInFlight:
		return step, false
	case len(scan.unapplied) == 0 || defect.Move == defect.PurgeIgnoresLostSteps:
		return MoveStep{Kind: StepEndPurge, Epoch: t.Epoch, Number: scan.purgeNumber}, true
	default:
		s.beginPurgeScan()
	}
	for remaining := visitCount; remaining > 0 && !found && !scan.isComplete(); remaining-- {
		if kind, name, valueSize := s.visitNextRecord(); s.isPurged(kind, name) {
			scan.names = wire.AppendBytes(append(scan.names, byte(kind)), name)
			scan.valueSize += valueSize
			found = len(scan.names)+ComputeCopyCost(scan.valueSize) >= maxSize
		}
	}
	if !found && (!scan.isComplete() || len(scan.names) == 0) {
		return step, false
	}
	step = MoveStep{Kind: StepPurge, Epoch: t.Epoch, Data: scan.names}
	scan.unapplied[xxhash.Sum64(scan.names)] = true
	scan.names, scan.valueSize = make([]byte, 0, len(scan.names)), 0
	return step, true
}

func (p *purgeScan) isComplete() bool { return len(p.cells)+len(p.requests) == 0 }

func (s *State) beginPurgeScan() {
	scan := &s.slots.purge
	*scan = purgeScan{purgeNumber: s.slots.PurgeNumber, unapplied: map[uint64]bool{}}
	for tableIndex, table := range s.listTables() {
		for class := range table.cells.arrays {
			scan.cells = append(scan.cells, cellCursor{tableIndex, class, table.cells.arrays[class].cellCount})
		}
	}
	for _, queue := range s.requests.queues {
		scan.requests = append(scan.requests, queueCursor{queue: queue, end: queue.end.value})
	}
}

// visitNextRecord returns the key of a cell, or the paymentKey of a request. It returns the kind 0 if it has only moved the cursor.
func (s *State) visitNextRecord() (kind RecordKind, name []byte, valueSize int) {
	scan := &s.slots.purge
	if len(scan.cells) > 0 {
		cursor := &scan.cells[0]
		table := s.listTables()[cursor.tableIndex]
		if cursor.cellCount = min(cursor.cellCount, table.cells.arrays[cursor.class].cellCount) - 1; cursor.cellCount < 0 {
			scan.cells = scan.cells[1:]
			return 0, nil, 0
		}
		var record keyRecord
		table.readVerifiedRecord(newCellReference(cursor.class, cursor.cellCount), &record)
		return tableKinds[cursor.tableIndex], record.key, len(record.value)
	}
	cursor := &scan.requests[0]
	if cursor.offset = max(cursor.offset, cursor.queue.live.start.value); cursor.offset >= cursor.end {
		scan.requests = scan.requests[1:]
		return 0, nil, 0
	}
	target := cursor.queue.getReference(cursor.offset)
	stored, encoded := s.requests.readAt(target)
	if cursor.offset = cursor.offset.advanceOffset(len(encoded)); s.requests.blocks[target/requestBlockSize].removed.containsRequest(target) {
		return 0, nil, 0
	}
	s.encoding = binary.LittleEndian.AppendUint16(append(s.encoding[:0], stored.digest[:]...), stored.slot)
	return RecordRequest, s.encoding, 0
}

// isPurged reports whether a result of visitNextRecord is well-formed and in SlotPurging.
func (s *State) isPurged(kind RecordKind, name []byte) bool {
	number := findRecordSlot(kind, name)
	return number < slot.Count && !s.slots.servesSlot(number) && s.slots.GetRun(number).State == SlotPurging
}

// findRecordSlot takes the key of a cell, or the paymentKey of a request. It returns slot.Count if that is malformed.
func findRecordSlot(kind RecordKind, name []byte) int {
	switch owner, hasOwner := getOwner(name); {
	case kind == RecordKey:
		return slot.ComputeSlot(name)
	case kind == RecordHolds && hasOwner:
		return slot.ComputeSlot(owner)
	case (kind == RecordPayment || kind == recordLongPayment || kind == RecordRequest) && len(name) == len(paymentKey{}):
		return paymentKey(name).getSlot()
	}
	return slot.Count
}

func (s *State) purgeRecords(data []byte) (isValid bool) {
	delete(s.slots.purge.unapplied, xxhash.Sum64(data))
	prefetcher := recordPrefetcher{state: s}
	s.visitPurgedNames(data, prefetcher.addRecord)
	prefetcher.loadPending()
	return s.visitPurgedNames(data, s.purgeRecord)
}

func (s *State) visitPurgedNames(data []byte, visit func(kind RecordKind, name []byte)) (isValid bool) {
	reader := wire.NewReader(data)
	for reader.Len() > 0 {
		if kind, name := RecordKind(readByte(&reader)), reader.ReadBytes(); reader.Err() == nil && s.isPurged(kind, name) {
			visit(kind, name)
		}
	}
	return reader.Err() == nil
}

func (s *State) purgeRecord(kind RecordKind, name []byte) {
	if kind == RecordRequest {
		s.requests.removeRequest(requestDigest(name))
	} else if lookup := s.getTable(kind).findKey(name); lookup.isStored {
		if kind == RecordHolds {
			s.holds.holdCount -= len(s.holds.readEntries(&lookup.record))
		}
		s.copiedSize += len(lookup.record.value)
		s.getTable(kind).removeRecord(&lookup)
	}
}

func (t *slotTable) endPurge(purgeNumber uint64) (isApplied bool) {
	if purgeNumber != t.PurgeNumber {
		return false
	}
	t.setSlots(t.ListSlots(SlotPurging), SlotAbsent, 0)
	return true
}
