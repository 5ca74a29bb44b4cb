package kv

import "bytes"

// maxExportedRemainderSize bounds the remainder of ExportSlotStatus, which must fit one response of the admin API.
const maxExportedRemainderSize = 2 * MaxRemainderSize

// ExportSlotStatus is GetSlotStatus for a mover. After a release, its Remainder also rewrites the unpinned raises of each hold in it,
// and its ReleaseTime is the current log time, at which those were read. The caller must call CheckIntegrity.
//
// A delay of StepActivate raises the time offset of the remainder. Its holds would otherwise outlast their raises,
// which the target may already have removed.
func (s *State) ExportSlotStatus() SlotStatus {
	status := s.GetSlotStatus()
	move := &status.Move
	if move.Phase != PhaseReleased {
		return status
	}
	remainder, visitedHolds := bytes.Clone(move.Remainder), map[[2]string]bool{}
	// This shard has encoded the remainder, and the target verifies it.
	_ = visitMovedEffects(move.Remainder, move.Slots, func(effect *movedEffect) {
		if effect.Kind != EffectPutHold {
			return
		}
		if name := [2]string{string(effect.Key), string(effect.RequestID)}; !visitedHolds[name] {
			visitedHolds[name], remainder = true, s.appendRaiseEffects(remainder, effect.Key, effect.RequestID)
		}
	})
	move.Remainder, move.ReleaseTime = remainder, s.GetTime()
	return status
}

// appendRaiseEffects appends an effect for each raise of an open hold, from the newest, up to maxExportedRemainderSize.
func (s *State) appendRaiseEffects(buffer, owner, holdID []byte) []byte {
	var hold, raise storedPayment
	if !s.loadRecentPayment(newRequestName(owner, holdID), &hold) || !hold.isOpenHold || hold.kind.isCursor() || s.isListPinned(&hold) {
		return buffer
	}
	for id := bytes.Clone(decodeChangeList(hold.payload).lastID); len(id) > 0; id = bytes.Clone(raise.charges[0].key) {
		if !s.loadRecentPayment(newRequestName(owner, id), &raise) || raise.kind != kindRaise || !bytes.Equal(raise.payload, holdID) {
			break
		}
		effect := FeedEffect{Kind: EffectPutPayment, Key: owner, RequestID: id, payment: appendPayment(nil, &raise.payment, owner)}
		if raise.isOpenHold { // It is a cursor.
			effect.Kind = EffectPutHold
		}
		extended := appendMovedEffect(buffer, &effect, raise.expiry)
		if len(extended) > maxExportedRemainderSize {
			break
		}
		if buffer = extended; len(raise.charges) == 0 {
			break
		}
	}
	return buffer
}
