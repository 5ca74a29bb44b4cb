package kv

import (
	"bytes"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// From raft.FeatureVersionPinnedIDs, the request ID of each raise, capture and void that leaves a hold open is pinned: it joins the
// changeList of the hold, and its record has no expiry time. No slot move, restore or postponement can therefore shift it against
// the hold. The end of the hold gives the whole list the hold's own expiry time (journal/bugs/hold-outlasts-its-request-ids.md).

// firstPinningGeneration is the State.lastGeneration from which a state may have pinned IDs. That field already accompanies the
// records through snapshots and slot moves. Counting cannot reach the value, and the high bits still take one byte.
const firstPinningGeneration = 64 * firstSerialGeneration

// enablePinning waits for the end of an export, because only StepOpen checks the feature version of the target.
func (s *State) enablePinning() {
	if s.version >= raft.FeatureVersionPinnedIDs && !s.isPinningEnabled() && !s.isExporting() {
		s.observeGeneration(s.lastGeneration.value + firstPinningGeneration)
	}
}

func (s *State) isPinningEnabled() bool { return s.lastGeneration.value >= firstPinningGeneration }

func (s *State) isExporting() bool { return s.slots != nil && s.slots.Move.Phase == PhaseExporting }

// getRequiredVersion returns the feature version that a shard needs for the records of a state whose lastGeneration is g.
func (g Generation) getRequiredVersion() raft.FeatureVersion {
	switch {
	case g >= firstPinningGeneration:
		return raft.FeatureVersionPinnedIDs
	case g != noGeneration:
		return raft.FeatureVersionCorrections
	}
	return raft.FeatureVersionMoves
}

// isListPinned is false for an empty list, and for one that only feature version 5 has changed.
func (s *State) isListPinned(hold *storedPayment) bool {
	lastID := decodeChangeList(hold.payload).lastID
	if len(lastID) == 0 {
		return false
	}
	name := newRequestName(hold.owner, lastID)
	key := name.computeRecordKey()
	lookup := s.longPayments.findKey(key[:])
	return lookup.isLive && lookup.record.expiry == noExpiry
}

// shouldPin also covers a state that has received pinned IDs through a feed, without the lastGeneration of their source.
func (s *State) shouldPin(hold *storedPayment) bool {
	return s.isPinningEnabled() || s.isListPinned(hold)
}

// pinChange adds s.current to the list of hold, which stays open. The caller stores both.
func (s *State) pinChange(hold *storedPayment) {
	change, list := &s.current, decodeChangeList(hold.payload)
	hasUnpinnedRaises := len(list.lastID) > 0 && !s.isListPinned(hold)
	if hasUnpinnedRaises {
		s.updateListExpiry(hold, list.lastID, noExpiry)
	}
	if hasUnpinnedRaises || change.kind == kindRaise {
		list.margin = max(list.margin, raisedMargin)
	}
	if change.kind != kindRaise {
		change.payload = append(wire.AppendBytes(change.payload[:0], hold.id), list.lastID...)
	} else if len(list.lastID) > 0 {
		change.charges = append(change.charges, charge{key: bytes.Clone(list.lastID)})
	}
	change.isPinned = true
	hold.payload = append(wire.AppendUint(hold.payload[:0], list.margin), change.id...)
}

// storeSettledPayment stores target after the capture, void or expiry in s.current, and sets the least expiry time of s.current.
func (s *State) storeSettledPayment(target *storedPayment, previousStatus Status, retention time.Duration) {
	if target.kind != kindAuthorization || !s.shouldPin(target) {
		if target.Status == StatusHeld {
			s.putHold(target)
		} else {
			s.putPayment(target, retention)
		}
		return
	}
	list := decodeChangeList(target.payload)
	switch {
	case target.Status == StatusHeld:
		if !defect.SettlementOutlivedByHold {
			s.pinChange(target)
		}
		s.putHold(target)
		return
	case target.isOpenHold && s.isListPinned(target):
		deadline := target.expiry
		if target.isOpenHold, target.expiry = false, s.computeRequestExpiry(retention); list.margin > 0 {
			target.expiry = max(target.expiry, list.computeIDExpiry(deadline, retention))
		}
		s.changePayment(EffectEndHold, target)
		s.updateListExpiry(target, list.lastID, target.expiry)
	case !target.isOpenHold && (previousStatus == StatusCaptured || len(list.lastID) > 0):
		// A capture still charges an ended hold. With a later expiry time, the hold would outlast the IDs of its earlier captures.
		s.changePayment(EffectPutPayment, target)
	default:
		s.putPayment(target, retention)
	}
	s.current.expiry = target.expiry
}

// putChange is putPayment for a raise, capture or void, which may be pinned.
func (s *State) putChange(change *storedPayment, retention time.Duration) {
	if change.isPinned {
		change.expiry = noExpiry
		s.changePayment(EffectPutPayment, change)
	} else {
		s.putPayment(change, retention)
	}
}
