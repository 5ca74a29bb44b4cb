package kv

import (
	"bytes"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// maxExtendedRaiseCount bounds the work of one command on a changeList. The next older element then becomes a cursor: an entry of
// State.holds that is due at once, and whose OpExpireHold continues the pass. Clients never see it as a hold.
const maxExtendedRaiseCount = 1000

// OpRaisesExtended occurs only in the feed, for the OpExpireHold of a cursor.
const OpRaisesExtended Op = 68

// raisedMargin is the least margin of a pinned list that has a raise.
const raisedMargin time.Duration = 1

// changeList is the payload of a hold that a raise, capture or void has changed and left open: margin as a varint, then lastID.
// Each element names the hold and the previous element (getListLinks).
//
// A raised hold is remembered until its deadline, plus margin and the retention, even if it ends earlier. A list of feature
// version 5 has only raises, which expire at that time too. Later lists are pinned (pinned_ids.go).
type changeList struct {
	// margin lets raises postpone the deadline without a pass over an unpinned list. It is relative, because a restore shifts all times.
	margin time.Duration
	lastID []byte
}

// decodeChangeList returns a value that aliases payload, which may be empty.
func decodeChangeList(payload []byte) changeList {
	if len(payload) == 0 {
		return changeList{}
	}
	reader := wire.NewReader(payload)
	return changeList{margin: time.Duration(readAmount(&reader)), lastID: reader.ReadFixed(reader.Len())}
}

func (l changeList) computeIDExpiry(deadline raft.LogTime, retention time.Duration) raft.LogTime {
	return computeRetentionEnd(computeExpiry(deadline, l.margin, 1), retention)
}

// getListLinks returns values that alias p. A raise has holdID as its payload, and previousID as the key of its only charge.
// The payload of a capture or a void is holdID after its length, and previousID.
func (p *payment) getListLinks() (holdID, previousID []byte) {
	switch {
	case p.kind == kindRaise && len(p.charges) > 0:
		return p.payload, p.charges[0].key
	case p.kind == kindRaise:
		return p.payload, nil
	case p.kind == kindCapture || p.kind == kindVoid:
		reader := wire.NewReader(p.payload)
		return reader.ReadBytes(), reader.ReadFixed(reader.Len())
	}
	return nil, nil
}

// isCursor reports whether an entry of State.holds with kind k is a cursor.
func (k paymentKind) isCursor() bool { return k != kindAuthorization }

// linkRaise adds raise to the unpinned list of hold, whose deadline it has postponed by delay. The caller stores both.
func (s *State) linkRaise(raise, hold *storedPayment, delay, retention time.Duration) {
	list := decodeChangeList(hold.payload)
	if len(list.lastID) > 0 {
		raise.charges = append(raise.charges, charge{key: bytes.Clone(list.lastID)})
		if list.margin -= delay; list.margin < 0 {
			list.margin = time.Duration(hold.expiry - s.GetTime())
			s.updateListExpiry(hold, list.lastID, list.computeIDExpiry(hold.expiry, retention))
		}
	}
	raise.expiry = max(raise.expiry, list.computeIDExpiry(hold.expiry, retention))
	hold.payload = append(wire.AppendUint(hold.payload[:0], list.margin), raise.id...)
}

// updateListExpiry remembers the element id of the list of hold, and those before it, at least until expiry. noExpiry pins them.
func (s *State) updateListExpiry(hold *storedPayment, id []byte, expiry raft.LogTime) {
	// keySizePerElement makes a capture or void with long keys count as several elements.
	const keySizePerElement = 256
	var change storedPayment
	// The pass of an earlier cursor covers the elements from that cursor on.
	for count := 0; len(id) > 0 && s.loadPayment(newRequestName(hold.owner, id), &change) && !change.isOpenHold; {
		holdID, previousID := change.getListLinks()
		if !bytes.Equal(holdID, hold.id) {
			return
		}
		if count >= maxExtendedRaiseCount {
			change.expiry = max(s.GetTime(), 1)
			s.putHold(&change)
			return
		}
		if change.expiry = max(change.expiry, expiry); expiry == noExpiry {
			change.expiry = noExpiry
		}
		s.changePayment(EffectPutPayment, &change)
		id, count = bytes.Clone(previousID), count+1+len(change.keyBuffer)/keySizePerElement
	}
}

// continueListPass executes the OpExpireHold of cursor.
func (s *State) continueListPass(cursor *storedPayment, command *Command) {
	s.feed.recorder.command = &Command{Op: OpRaisesExtended, Keys: command.Keys, TargetID: command.TargetID}
	hold := &s.raisedHold
	holdID, previousID := cursor.getListLinks()
	found := s.loadPayment(newRequestName(cursor.owner, bytes.Clone(holdID)), hold)
	expiry := max(hold.expiry, s.GetTime()+1)
	if hold.isOpenHold && s.isListPinned(hold) {
		expiry = noExpiry
	} else if hold.isOpenHold {
		expiry = decodeChangeList(hold.payload).computeIDExpiry(expiry, command.Retention)
	}
	cursor.isOpenHold, cursor.expiry = false, expiry
	if s.changePayment(EffectEndHold, cursor); found || s.isPinningEnabled() {
		s.updateListExpiry(hold, previousID, expiry)
	}
}

// IsRaiseCursor reports whether an EffectPutHold or an EffectEndHold concerns no hold, but the cursor of a pass over a changeList.
func (e *FeedEffect) IsRaiseCursor() bool {
	return len(e.payment) > 0 && decodePaymentKind(e.payment[0]).isCursor()
}
