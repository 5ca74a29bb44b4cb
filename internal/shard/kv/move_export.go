package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// MaxRemainderSize bounds Move.Remainder, and so the work between a release and its activation.
	MaxRemainderSize = 128 << 10
	// maxReadRecordCount bounds the feed records that one call of ReadMoveEffects decodes.
	maxReadRecordCount = 2048
	// maxReleaseExpiryCount bounds the unreported expiries of a shard that releases slots.
	maxReleaseExpiryCount = 1024
)

// ErrNotExporting means that a state or a snapshot precedes the StepBegin of a move, or follows its release or cancellation.
var ErrNotExporting = errors.New("the source is not exporting the move")

// SlotExport converts a snapshot of the source into the StepOpen and the StepChunks of a move. It uses no State, so
// any goroutine may own it. The caller sets the Epoch of each step.
type SlotExport struct {
	slots     slot.Set
	chunkSize int
	// complete holds the steps that TakeStep has yet to return, and open the one that follows them.
	complete []MoveStep
	open     MoveStep
	// countOffset, unless 0, locates the count of the RecordRequest with which open.Data ends. Those requests expire at requestExpiry.
	countOffset   int
	requestExpiry raft.LogTime
}

// NewSlotExport takes the first chunk of a snapshot. exportID must be unique within the move. The Data of a step
// exceeds chunkSize only if it is one record.
func NewSlotExport(id MoveID, exportID uint64, chunkSize int, firstChunk []byte) (*SlotExport, error) {
	status, err := FindSnapshotSlots(firstChunk)
	if err != nil {
		return nil, err
	}
	if status.GetPhase(id) != PhaseExporting {
		return nil, fmt.Errorf("%w %d in this snapshot", ErrNotExporting, id)
	}
	export := &SlotExport{
		slots: status.Move.Slots, chunkSize: min(chunkSize, MaxValueSize),
		complete: []MoveStep{{Kind: StepOpen, ID: id, ExportID: exportID, Slots: status.Move.Slots}},
		open:     MoveStep{Kind: StepChunk, ID: id, ExportID: exportID},
	}
	return export, decodeChunk(firstChunk, func(record *Record) error {
		switch record.Kind {
		case RecordHeader:
			export.complete[0].SourceTime, export.complete[0].LastGeneration = record.Time, record.lastGeneration
			export.complete[0].HasPinnedIDs = record.lastGeneration >= firstPinningGeneration
		case recordFeedHeader:
			export.complete[0].Position.RecordCount = record.feedHeader.endCount
		}
		return export.addRecord(record)
	})
}

// AddChunk takes the next chunk of the snapshot.
func (e *SlotExport) AddChunk(chunk []byte) error { return decodeChunk(chunk, e.addRecord) }

// TakeStep returns the next step, or false if that needs another AddChunk. The last step has IsLast.
func (e *SlotExport) TakeStep() (step MoveStep, found bool) {
	if len(e.complete) == 0 {
		return step, false
	}
	step, e.complete = e.complete[0], e.complete[1:]
	return step, true
}

func (e *SlotExport) addRecord(record *Record) error {
	if record.Kind == RecordTrailer {
		e.open.IsLast = true
		e.completeStep()
	}
	if record.Kind == recordScript { // Applications that have loaded it expect it on every shard.
		record.stored.encoded = wire.AppendBytes(nil, record.Value)
	} else if record.Kind != RecordRequest && !slices.Contains(tableKinds[:], record.Kind) || !e.slots.Contains(record.GetSlot()) {
		return nil
	}
	const maxPrefixSize = 1 + binary.MaxVarintLen64 + 2
	if len(e.open.Data) > 0 && len(e.open.Data)+maxPrefixSize+len(record.stored.encoded) > e.chunkSize {
		e.completeStep()
	}
	if record.Kind == RecordRequest {
		e.countRequest(record.Time)
	} else {
		e.open.Data, e.countOffset = append(e.open.Data, byte(record.Kind)), 0
	}
	e.open.Data = append(e.open.Data, record.stored.encoded...)
	return nil
}

// countRequest adds 1 to the count of the last RecordRequest, which it begins if necessary.
func (e *SlotExport) countRequest(expiry raft.LogTime) {
	if e.countOffset == 0 || e.requestExpiry != expiry || binary.LittleEndian.Uint16(e.open.Data[e.countOffset:]) == math.MaxUint16 {
		e.open.Data = append(wire.AppendUint(append(e.open.Data, byte(RecordRequest)), expiry), 0, 0)
		e.countOffset, e.requestExpiry = len(e.open.Data)-2, expiry
	}
	count := e.open.Data[e.countOffset:]
	binary.LittleEndian.PutUint16(count, binary.LittleEndian.Uint16(count)+1)
}

func (e *SlotExport) completeStep() {
	e.complete = append(e.complete, e.open)
	e.open.Number, e.open.Data, e.countOffset = e.open.Number+1, nil, 0
}

// ReadMoveEffects returns the StepEffects from position, with IsLast if it reaches the end of the feed. Its Data exceeds maxSize
// only if it is one effect, and its Number counts the records from NextPosition on.
// The errors are ErrNotExporting, ErrFeedTrimmed and ErrFeedAhead. The caller must call CheckIntegrity.
func (s *State) ReadMoveEffects(id MoveID, position EffectPosition, maxSize int) (MoveStep, error) {
	ring := &s.feed.ring
	switch {
	case s.slots == nil || s.slots.GetPhase(id) != PhaseExporting:
		return MoveStep{}, fmt.Errorf("%w %d", ErrNotExporting, id)
	case position.RecordCount < ring.start.recordCount:
		return MoveStep{}, fmt.Errorf("%w: move %d needs record %d, and the oldest is %d", ErrFeedTrimmed, id, position.RecordCount+1, ring.start.recordCount+1)
	case position.RecordCount > ring.end.recordCount:
		return MoveStep{}, fmt.Errorf("%w: move %d has record %d, and the last is %d", ErrFeedAhead, id, position.RecordCount, ring.end.recordCount)
	}
	step := MoveStep{Kind: StepEffects, ID: id, Position: position, NextPosition: position, SourceTime: s.GetTime()}
	var record FeedRecord
	ring.visitRecords(position.RecordCount, func(number uint64, encoded []byte) bool {
		ring.isCorrupt = ring.isCorrupt || record.DecodeRecord(FeedID{}, encoded) != nil
		return !ring.isCorrupt && step.addEffects(&record, s.slots.Move.Slots, min(maxSize, MaxValueSize)) && number-position.RecordCount < maxReadRecordCount
	})
	step.Number = ring.end.recordCount - step.NextPosition.RecordCount
	step.IsLast = step.Number == 0
	return step, nil
}

// FitsRemainder reports whether a StepRelease can store m, a result of ReadMoveEffects.
func (m *MoveStep) FitsRemainder() bool { return m.IsLast && len(m.Data) <= MaxRemainderSize }

// addEffects adds the effects on slots from NextPosition, which lies in record, and reports whether all of them fitted.
func (m *MoveStep) addEffects(record *FeedRecord, slots slot.Set, maxSize int) (isComplete bool) {
	var effectCount uint64
	for changeIndex := range record.Changes {
		for index := range record.Changes[changeIndex].Effects {
			effect, previousSize := &record.Changes[changeIndex].Effects[index], len(m.Data)
			if effectCount++; effectCount <= m.NextPosition.EffectCount || !slots.Contains(slot.ComputeSlot(effect.Key)) {
				continue
			}
			if m.Data = appendMovedEffect(m.Data, effect, effect.computeExpiry(record.LogTime)); len(m.Data) > maxSize && previousSize > 0 {
				m.Data, m.NextPosition.EffectCount = m.Data[:previousSize], effectCount-1
				return false
			}
		}
	}
	m.NextPosition = EffectPosition{RecordCount: m.NextPosition.RecordCount + 1}
	return true
}

func (s *State) releaseSlots(position EffectPosition) (isApplied bool) {
	move := &s.slots.Move
	if s.CountUnreportedExpiries() > maxReleaseExpiryCount {
		return false
	}
	if s.CountUnreportedExpiries() > 0 && defect.Move != defect.ReleaseKeepsExpiredKeys {
		// These keys are invisible here, and may expire later on the target's clock.
		s.executeExpireKeys(&Command{Keys: s.listExpiredKeys(move.Slots)})
	}
	remainder, err := s.ReadMoveEffects(move.ID, position, MaxRemainderSize)
	if err != nil || !remainder.FitsRemainder() {
		return false
	}
	move.Phase, move.Position, move.Remainder, move.ReleaseTime = PhaseReleased, position, remainder.Data, s.GetTime()
	s.slots.setSlots(move.Slots, SlotReleased, 0)
	s.addSlotsEvent(OpSlotsOut, move.ID, move.Slots)
	return true
}

// listExpiredKeys returns the keys of slots whose expiry is unreported, in an order that is equal on all replicas.
func (s *State) listExpiredKeys(slots slot.Set) (keys [][]byte) {
	t := &s.keys
	collect := func(record *keyRecord) {
		if !record.isExpired(t.getSweepTime()) && slots.Contains(slot.ComputeSlot(record.key)) {
			keys = append(keys, bytes.Clone(record.key))
		}
	}
	for class, bounds := range t.deadlines.blocks {
		for index := range bounds {
			if t.isCorrupt = t.isCorrupt || !bounds[index].isIntact(); bounds[index].value <= s.GetTime() {
				bounds[index].setValue(t.visitBlock(class, index, s.GetTime(), collect))
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// raiseDeadlineBounds makes some steps of the pass of slotTable.needsDeadlinePass. Otherwise only a leader makes passes.
func (s *State) raiseDeadlineBounds() (hasMore bool) {
	const stepCount = 16
	t := s.slots
	for remaining := stepCount; remaining > 0 && t.needsDeadlinePass; remaining-- {
		t.needsDeadlinePass = s.keys.visitDueRecords(s.GetTime(), func(*keyRecord) {})
	}
	return t.needsDeadlinePass
}
