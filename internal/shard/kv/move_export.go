package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

const (
	// MaxRemainderSize bounds Move.Remainder, and so the work between a release and its activation.
	MaxRemainderSize = 128 << 10
	// maxReadRecordCount bounds the feed records that one call of ReadMoveEffects decodes.
	maxReadRecordCount = 2048
	// maxReleaseExpiryCount bounds the unreported expiries of a shard that releases slots.
	maxReleaseExpiryCount = 1024
)

// ReadMoveEffects serves the release of a move without a moveTail. It returns the StepEffects from position in the feed, with IsLast if it reaches the end of the feed. Its Data exceeds maxSize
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
	remainder, found := s.readRemainder(position)
	if !found {
		return false
	}
	move.Phase, move.Position, move.Remainder, move.ReleaseTime = PhaseReleased, position, remainder, s.GetTime()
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
