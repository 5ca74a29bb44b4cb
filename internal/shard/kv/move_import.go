package kv

import (
	"fmt"
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (s *State) openImport(step *MoveStep) (isApplied bool) {
	t := s.slots
	if !t.beginMove(step, SlotAbsent, PhaseCopying) {
		return false
	}
	t.setSlots(step.Slots, SlotImporting, 0)
	t.Move.ExportID, t.Move.Position, t.Move.ReservedSize = step.ExportID, step.Position, step.ReservedSize
	t.Move.TimeOffset = s.computeTimeOffset(step.SourceTime)
	s.observeGeneration(step.LastGeneration)
	return true
}

// computeTimeOffset returns an offset that gives each record at least the TTL that it had at sourceTime. That
// instant has passed, so nothing expires early, whichever clock has stalled.
func (s *State) computeTimeOffset(sourceTime raft.LogTime) raft.LogTime {
	const unit = raft.LogTime(keyExpiryGranularity)
	return (s.GetTime()-sourceTime)/unit*unit + unit
}

// convertExpiry moves an expiry time to the target's clock. It saturates.
func (m *Move) convertExpiry(expiry raft.LogTime) raft.LogTime {
	if expiry == noExpiry || defect.Move == defect.ImportKeepsSourceTimes {
		return expiry
	}
	return max(1, expiry+min(m.TimeOffset, math.MaxInt64-expiry))
}

func (s *State) importChunk(step *MoveStep) (isApplied bool) {
	move := &s.slots.Move
	if step.ExportID != move.ExportID && defect.Move != defect.ExportsMixed || step.Number != move.ChunkCount || s.checkChunk(step.Data) != nil {
		return false
	}
	// The chunk has just been decoded, and importRecord cannot fail.
	_ = decodeChunk(step.Data, s.importRecord)
	if move.ChunkCount++; step.IsLast {
		move.Phase, move.ReservedSize = PhaseFollowing, 0
	}
	return true
}

// checkChunk also prefetches the entries that its records will need.
func (s *State) checkChunk(data []byte) error {
	prefetcher := recordPrefetcher{state: s}
	defer prefetcher.loadPending()
	return decodeChunk(data, func(record *Record) error {
		err := s.slots.Move.checkRecord(record)
		switch {
		case err != nil || record.Kind == recordScript:
		case record.Kind == RecordRequest:
			prefetcher.addRecord(record.Kind, record.stored.encoded)
		default:
			prefetcher.addRecord(record.Kind, record.stored.key)
		}
		return err
	})
}

func (m *Move) checkRecord(record *Record) error {
	if record.Kind == recordScript {
		return nil
	}
	if record.Kind != RecordRequest && !slices.Contains(tableKinds[:], record.Kind) || !m.Slots.Contains(record.GetSlot()) {
		return fmt.Errorf("%w: a record of kind %d does not belong to move %d", wire.ErrMalformed, record.Kind, m.ID)
	}
	return nil
}

func (s *State) importRecord(record *Record) error {
	if record.Kind == recordScript {
		s.scripts.addScript(record.Value)
		return nil
	}
	// recordOverhead estimates the index entry and the padding of a record.
	const recordOverhead = 2 * entrySize
	move := &s.slots.Move
	move.ReservedSize = max(0, move.ReservedSize-int64(len(record.stored.encoded)+recordOverhead))
	expiry := move.convertExpiry(record.Time)
	if record.Kind != RecordKey && record.Kind != RecordHolds {
		s.overwriteID(record, expiry)
		return nil
	}
	table := s.getTable(record.Kind)
	lookup := table.findKey(record.stored.key)
	table.putRecord(&lookup, record.stored.key, record.stored.replaceExpiry(expiry))
	s.holds.holdCount += record.holdCount
	return nil
}

func (s *State) followEffects(step *MoveStep) (isApplied bool) {
	move := &s.slots.Move
	if step.Position != move.Position && defect.Move != defect.EffectsAtAnyPosition || !s.importEffects(step) {
		return false
	}
	move.Position = step.NextPosition
	return true
}

// activateSlots may repeat effects that a delayed StepEffects has added. Each overwrites its record, so the result is the same.
func (s *State) activateSlots(step *MoveStep) (isApplied bool) {
	t := s.slots
	if t.Move.Position.IsBefore(step.Position) || defect.Move == defect.ActivateNeedsEqualPosition && t.Move.Position != step.Position ||
		defect.Move != defect.ActivateOmitsRemainder && !s.importEffects(step) {
		return false
	}
	s.addSlotsEvent(OpSlotsIn, step.ID, t.Move.Slots)
	t.setSlots(t.Move.Slots, SlotServed, step.ID)
	t.Move = Move{}
	return true
}

func (s *State) importEffects(step *MoveStep) (isValid bool) {
	move := &s.slots.Move
	if visitMovedEffects(step.Data, move.Slots, func(*movedEffect) {}) != nil {
		return false
	}
	if len(step.Data) > 0 {
		// With a lower offset, the payment of a voided debit could expire before its request, and a
		// local sweep could remove a key whose TTL a later effect extends without its value.
		move.TimeOffset = max(move.TimeOffset, s.computeTimeOffset(step.SourceTime))
	}
	return visitMovedEffects(step.Data, move.Slots, func(effect *movedEffect) {
		if !effect.Kind.IsKeyEffect() {
			s.removeEarlierUse(&effect.FeedEffect)
		}
		s.storeEffect(&effect.FeedEffect, move.convertExpiry(effect.expiry))
	}) == nil
}

// removeEarlierUse removes a record of the effect's request ID that had expired at the source, where the ID was then used again.
func (s *State) removeEarlierUse(effect *FeedEffect) {
	name := newRequestName(effect.Key, effect.RequestID)
	key := name.computeRecordKey()
	s.removePaymentRecord(key[:])
	if isVoidedDebit := s.target.decodePayment(effect.payment, effect.Key) == nil && s.target.kind == kindDebit; !isVoidedDebit {
		s.requests.removeRequest(name.digest)
	}
}
