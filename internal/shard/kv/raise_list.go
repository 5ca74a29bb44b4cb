package kv

import (
	"bytes"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// maxExtendedRaiseCount bounds the work of one command. The next older raise then becomes a cursor: an entry of
// State.holds that is due at once, and whose OpExpireHold continues the pass. Clients never see it as a hold.
const maxExtendedRaiseCount = 1000

// OpRaisesExtended occurs only in the feed, for the OpExpireHold of a cursor.
const OpRaisesExtended Op = 68

// raiseList is the payload of a raised hold: margin as a varint, then lastID. Each raise names the previous one in the key
// of its only charge, which the tools of release 0.4.0 can decode.
//
// The raises are remembered until the hold's deadline, plus margin and the retention. So is the hold, even if it ends
// earlier: otherwise the void of such a raise could lower a new hold with the same ID.
type raiseList struct {
	// margin lets raises postpone the deadline without a pass over the list. It is relative, because a restore shifts all times.
	margin time.Duration
	lastID []byte
}

// decodeRaiseList returns a value that aliases payload, which may be empty.
func decodeRaiseList(payload []byte) raiseList {
	reader := wire.NewReader(payload)
	return raiseList{margin: time.Duration(readAmount(&reader)), lastID: reader.ReadFixed(reader.Len())}
}

func (l raiseList) computeIDExpiry(deadline raft.LogTime, retention time.Duration) raft.LogTime {
	return computeRetentionEnd(computeExpiry(deadline, l.margin, 1), retention)
}

// linkRaise adds raise to the list of hold, whose deadline it has postponed by delay. The caller stores both.
func (s *State) linkRaise(raise, hold *storedPayment, delay, retention time.Duration) {
	list := decodeRaiseList(hold.payload)
	if len(list.lastID) > 0 {
		raise.charges = append(raise.charges, charge{key: bytes.Clone(list.lastID)})
		if list.margin -= delay; list.margin < 0 {
			list.margin = time.Duration(hold.expiry - s.GetTime())
			s.extendRaises(hold, list.lastID, list.computeIDExpiry(hold.expiry, retention))
		}
	}
	raise.expiry = max(raise.expiry, list.computeIDExpiry(hold.expiry, retention))
	hold.payload = append(wire.AppendUint(hold.payload[:0], list.margin), raise.id...)
}

// extendRaises remembers the raise id of hold, and those before it, at least until expiry.
func (s *State) extendRaises(hold *storedPayment, id []byte, expiry raft.LogTime) {
	var raise storedPayment
	// The pass of an earlier cursor covers the raises from that cursor on.
	for count := 0; s.loadPayment(newRequestName(hold.owner, id), &raise) && !raise.isOpenHold; count++ {
		if raise.kind != kindRaise || !bytes.Equal(raise.payload, hold.id) {
			return
		}
		if count == maxExtendedRaiseCount {
			raise.expiry = max(s.GetTime(), 1)
			s.putHold(&raise)
			return
		}
		raise.expiry = max(raise.expiry, expiry)
		if s.changePayment(EffectPutPayment, &raise); len(raise.charges) == 0 {
			return
		}
		id = bytes.Clone(raise.charges[0].key)
	}
}

// continueRaiseExtension executes the OpExpireHold of cursor.
func (s *State) continueRaiseExtension(cursor *storedPayment, command *Command) {
	s.feed.recorder.command = &Command{Op: OpRaisesExtended, Keys: command.Keys, TargetID: command.TargetID}
	hold := &s.raisedHold
	found := s.loadPayment(newRequestName(cursor.owner, bytes.Clone(cursor.payload)), hold)
	expiry := max(hold.expiry, s.GetTime()+1)
	if hold.isOpenHold {
		expiry = decodeRaiseList(hold.payload).computeIDExpiry(expiry, command.Retention)
	}
	cursor.isOpenHold, cursor.expiry = false, expiry
	if s.changePayment(EffectEndHold, cursor); found && len(cursor.charges) > 0 {
		s.extendRaises(hold, cursor.charges[0].key, expiry)
	}
}

// IsRaiseCursor reports whether an EffectPutHold or an EffectEndHold concerns no hold, but the cursor of a pass over raises.
func (e *FeedEffect) IsRaiseCursor() bool {
	return len(e.payment) > 0 && decodePaymentKind(e.payment[0]) == kindRaise
}
