package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// MaxExportBacklogSize bounds the effects that a SlotExport holds.
	MaxExportBacklogSize = 64 << 20
	// One call of ReadSlotExport visits exportScanSize bytes of records, which takes about a hundred microseconds.
	exportScanSize = 64 << 10
)

// The errors of an export.
var (
	// ErrNotExporting means that a state precedes the StepBegin of a move, or follows its release or cancellation.
	ErrNotExporting = errors.New("the source is not exporting the move")
	// ErrExportOverflow means that the writes to the moving slots have outrun their mover.
	ErrExportOverflow = fmt.Errorf("the changes that the target lacks exceed %d MiB", MaxExportBacklogSize>>20)
)

// SlotExport reads the records of the moving slots as they were at its start, and then their effects. It is no part of
// the replicated state, and is independent of snapshots and of the feed's capacity (journal/fast-slot-moves.md).
type SlotExport struct {
	slots    slotBitmap
	stepSize int
	// tables and requests hold what the scan has yet to visit.
	tables       []*tableExport
	requestTable *requestTable
	// idTables is retained, because a seal may replace the tables.
	idTables *idTables
	requests []queueCursor

	// chunks are complete, and openChunk follows them.
	chunks    fifo.Queue[MoveStep]
	openChunk []byte
	// countOffset, unless 0, locates the count of the RecordRequest with which openChunk ends. Those requests expire at requestExpiry.
	countOffset   int
	requestExpiry raft.LogTime
	isScanned     bool

	// effects holds StepEffects, of which the last may grow. position follows the last effect.
	effects                 fifo.Queue[MoveStep]
	position                EffectPosition
	backlogSize, effectSize int64
}

// tableExport visits the cells of a table in memory order, like a keySnapshot.
type tableExport struct {
	export *SlotExport
	table  *keyTable
	kind   RecordKind
	now    raft.LogTime
	// ranges is indexed by size class. The classes before nextClass are complete.
	ranges    []cellRange
	nextClass int
}

// ExportBatch is a result of ReadSlotExport.
type ExportBatch struct {
	// Steps holds the next StepChunks, or, after the one with IsLast, the next StepEffects. They have neither ID, Epoch, ExportID nor Number.
	Steps []MoveStep
	// SourceTime is that of all effects so far.
	SourceTime raft.LogTime
	// EffectSize counts the bytes of all effects since the start of the export, and BacklogSize those that follow Steps.
	EffectSize, BacklogSize int64
}

// BeginSlotExport also returns the StepOpen, without Epoch and ExportID. The Data of a later step exceeds stepSize only if it is
// one record or effect. The export ends with PhaseExporting, or at EndSlotExport.
func (s *State) BeginSlotExport(id MoveID, stepSize int) (*SlotExport, MoveStep, error) {
	if s.slots == nil || s.slots.GetPhase(id) != PhaseExporting {
		return nil, MoveStep{}, fmt.Errorf("%w %d", ErrNotExporting, id)
	}
	e := &SlotExport{
		slots: s.slots.moving, stepSize: min(stepSize, MaxValueSize), requestTable: s.requests, idTables: s.idTables.retainTables(),
		position: EffectPosition{RecordCount: s.feed.ring.end.recordCount},
	}
	for _, digest := range s.scripts.digests { // Applications that have loaded one expect it on every shard.
		e.addElement(recordScript, wire.AppendBytes(nil, s.scripts.sources[digest]))
	}
	for index, table := range s.listTables() {
		scan := &tableExport{export: e, table: table, kind: tableKinds[index], now: table.now.value, ranges: make([]cellRange, len(table.cells.arrays))}
		for class, array := range table.cells.arrays {
			scan.ranges[class].end = array.cellCount
		}
		e.tables, table.exports = append(e.tables, scan), append(table.exports, scan)
	}
	for _, queue := range s.requests.queues {
		e.requests = append(e.requests, queueCursor{queue: queue, end: queue.end.value})
	}
	s.slots.exports = append(s.slots.exports, e)
	s.keys.isCorrupt = s.keys.isCorrupt || !s.lastGeneration.isIntact()
	open := MoveStep{Kind: StepOpen, ID: id, Slots: s.slots.Move.Slots, Position: e.position, SourceTime: s.GetTime()}
	if s.selectSnapshotVersion() >= extendedSnapshotVersion {
		open.LastGeneration, open.HasPinnedIDs = s.lastGeneration.value, s.lastGeneration.value >= firstPinningGeneration
	}
	return e, open, nil
}

// EndSlotExport frees e, unless it has ended or belongs to another State.
func (s *State) EndSlotExport(e *SlotExport) {
	if !s.hasExport(e) {
		return
	}
	for len(e.tables) > 0 {
		e.endFirstTable()
	}
	s.slots.exports = slices.DeleteFunc(s.slots.exports, func(other *SlotExport) bool { return other == e })
	s.releaseTables(e.idTables)
	*e = SlotExport{}
}

func (s *State) hasExport(e *SlotExport) bool {
	return s.slots != nil && slices.Contains(s.slots.exports, e)
}

// ReadSlotExport continues the scan, and returns steps until they reach maxSize. Only after the last chunk does a batch without
// steps mean that nothing is left. The errors are ErrNotExporting and ErrExportOverflow. The caller must call CheckIntegrity.
func (s *State) ReadSlotExport(e *SlotExport, maxSize int) (ExportBatch, error) {
	switch {
	case !s.hasExport(e):
		return ExportBatch{}, fmt.Errorf("%w on this replica any more", ErrNotExporting)
	case e.backlogSize > MaxExportBacklogSize:
		return ExportBatch{}, ErrExportOverflow
	}
	queue := &e.chunks
	if e.isScanned && queue.GetLength() == 0 {
		queue = &e.effects
	} else if queue.GetLength() == 0 {
		e.continueScan()
	}
	var steps []MoveStep
	for size := 0; size < maxSize && queue.GetLength() > 0; {
		step := queue.Pop()
		if steps, size = append(steps, step), size+len(step.Data); step.Kind == StepEffects {
			e.backlogSize -= int64(len(step.Data))
		}
	}
	return ExportBatch{Steps: steps, SourceTime: s.GetTime(), EffectSize: e.effectSize, BacklogSize: e.backlogSize}, nil
}

func (e *SlotExport) continueScan() {
	for budget := exportScanSize; budget > 0 && !e.isScanned; {
		switch {
		case len(e.tables) > 0:
			if budget = e.tables[0].visitCells(budget); budget > 0 {
				e.endFirstTable()
			}
		case len(e.requests) > 0:
			budget = e.visitNextCohort(budget)
		default:
			e.chunks.Push(MoveStep{Kind: StepChunk, Data: e.openChunk, IsLast: true})
			e.openChunk, e.isScanned = nil, true
		}
	}
}

func (e *SlotExport) endFirstTable() {
	scan := e.tables[0]
	scan.table.exports = slices.DeleteFunc(scan.table.exports, func(other *tableExport) bool { return other == scan })
	e.tables = e.tables[1:]
}

// visitCells returns the rest of budget, which is positive only at the end of the table.
func (t *tableExport) visitCells(budget int) int {
	var record keyRecord
	for budget > 0 && t.nextClass < len(t.ranges) {
		cells := &t.ranges[t.nextClass]
		if cells.next == cells.end {
			t.nextClass++
			continue
		}
		if cell := newCellReference(t.nextClass, cells.next); cells.isPending(cells.next) {
			t.table.readVerifiedRecord(cell, &record)
			budget -= t.addRecord(cell, &record)
		}
		cells.next++
		budget -= minCellSize
	}
	return budget
}

// preserveRecord must be called before a cell is overwritten or released.
func (t *keyTable) preserveRecord(cell reference, record *keyRecord) {
	t.snapshot.preserveRecord(cell, record)
	class, position := cell.getClass(), cell.getPosition()
	for _, scan := range t.exports {
		if class >= len(scan.ranges) || !scan.ranges[class].isPending(position) {
			continue
		}
		cells := &scan.ranges[class]
		if cells.preservedBits == nil {
			cells.preservedBits = make([]uint64, cells.end/64+1)
		}
		cells.preservedBits[position/64] |= 1 << (position % 64)
		if defect.Move != defect.ExportOmitsChangedRecords {
			scan.addRecord(cell, record)
		}
	}
}

// addRecord returns the bytes that it has copied.
func (t *tableExport) addRecord(cell reference, record *keyRecord) int {
	if number := findRecordSlot(t.kind, record.key); number >= slot.Count || !t.export.slots.containsSlot(number) || record.isExpired(t.now) {
		return 0
	}
	t.table.verifyChecksum(cell, checksumSize, xxhash.Sum64(record.encoded))
	t.export.addElement(t.kind, record.encoded)
	return len(record.encoded)
}

// visitNextCohort continues with the requests that expire first, so that the target needs only one further queue for all.
// It omits those that have expired meanwhile, and returns the rest of budget.
func (e *SlotExport) visitNextCohort(budget int) int {
	e.requests = slices.DeleteFunc(e.requests, func(cursor queueCursor) bool {
		return max(cursor.offset, cursor.queue.live.start.value) >= cursor.end
	})
	var cursor *queueCursor
	var group *cohort
	for index := range e.requests {
		current := &e.requests[index]
		live := &current.queue.live
		current.offset = max(current.offset, live.start.value)
		next := &live.cohorts[sort.Search(len(live.cohorts)-1, func(index int) bool { return live.cohorts[index].end > current.offset })]
		if group == nil || next.expiry < group.expiry {
			cursor, group = current, next
		}
	}
	t := e.requestTable
	for group != nil && budget > 0 && cursor.offset < min(group.end, cursor.end) {
		target := cursor.queue.getReference(cursor.offset)
		stored, encoded := t.readAt(target)
		if !group.isIntact() || !hasChecksum(t.getMemoryAt(target)[len(encoded):], xxhash.Sum64(encoded)) {
			t.isCorrupt = true
			return 0
		}
		if e.slots.containsSlot(int(stored.slot)) && !t.blocks[target/requestBlockSize].removed.containsRequest(target) {
			e.addRequest(encoded, group.expiry)
		}
		cursor.offset, budget = cursor.offset.advanceOffset(len(encoded)), budget-minCellSize
	}
	return budget - minCellSize*len(e.requests)
}

func (e *SlotExport) addElement(kind RecordKind, encoded []byte) {
	e.reserveChunkSpace(len(encoded))
	e.openChunk, e.countOffset = append(append(e.openChunk, byte(kind)), encoded...), 0
}

// addRequest adds 1 to the count of the last RecordRequest, which it begins if necessary.
func (e *SlotExport) addRequest(encoded []byte, expiry raft.LogTime) {
	e.reserveChunkSpace(len(encoded))
	if e.countOffset == 0 || e.requestExpiry != expiry || binary.LittleEndian.Uint16(e.openChunk[e.countOffset:]) == math.MaxUint16 {
		e.openChunk = append(wire.AppendUint(append(e.openChunk, byte(RecordRequest)), expiry), 0, 0)
		e.countOffset, e.requestExpiry = len(e.openChunk)-2, expiry
	}
	count := e.openChunk[e.countOffset:]
	binary.LittleEndian.PutUint16(count, binary.LittleEndian.Uint16(count)+1)
	e.openChunk = append(e.openChunk, encoded...)
}

func (e *SlotExport) reserveChunkSpace(size int) {
	const maxPrefixSize = 1 + binary.MaxVarintLen64 + 2
	if len(e.openChunk) > 0 && len(e.openChunk)+maxPrefixSize+size > e.stepSize {
		e.chunks.Push(MoveStep{Kind: StepChunk, Data: e.openChunk})
		e.openChunk, e.countOffset = nil, 0
	}
	if e.openChunk == nil {
		e.openChunk = make([]byte, 0, max(e.stepSize, maxPrefixSize+size))
	}
}

// addEffect takes a result of appendMovedEffect, which ends at end.
func (e *SlotExport) addEffect(encoded []byte, end EffectPosition) {
	if e.backlogSize > MaxExportBacklogSize {
		return
	}
	if length := e.effects.GetLength(); length == 0 || len(e.effects.PeekAt(length-1).Data)+len(encoded) > e.stepSize {
		e.effects.Push(MoveStep{Kind: StepEffects, Position: e.position})
	}
	last := e.effects.PeekAt(e.effects.GetLength() - 1)
	last.Data, last.NextPosition, e.position = append(last.Data, encoded...), end, end
	e.backlogSize, e.effectSize = e.backlogSize+int64(len(encoded)), e.effectSize+int64(len(encoded))
}
