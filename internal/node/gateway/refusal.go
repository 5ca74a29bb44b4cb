package gateway

import (
	"encoding/binary"
	"errors"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

var errFollowsRefusal = errors.New("an earlier write of this connection to the same slot was refused")

// refusalSet refuses the writes that had arrived, but were not admitted, when an earlier one to their slot was refused.
type refusalSet struct {
	// endOffsets holds, by slot, the input offset at which those writes end. maxEndOffset is the largest.
	endOffsets   map[int]int64
	maxEndOffset int64
}

func (f *refusalSet) addSlot(keySlot int, endOffset int64) {
	if f.endOffsets == nil {
		f.endOffsets = map[int]int64{}
	}
	f.endOffsets[keySlot], f.maxEndOffset = endOffset, max(f.maxEndOffset, endOffset)
}

// encodeSlots returns server.SessionState.RefusedSlots for the input from inputOffset.
func (f *refusalSet) encodeSlots(inputOffset int64) string {
	var encoded []byte
	for keySlot, endOffset := range f.endOffsets {
		if inputOffset < endOffset {
			encoded = binary.BigEndian.AppendUint16(encoded, uint16(keySlot))
		}
	}
	return string(encoded)
}

func (f *refusalSet) addEncodedSlots(encoded string, endOffset int64) {
	for rest := []byte(encoded); len(rest) >= 2; rest = rest[2:] {
		f.addSlot(int(binary.BigEndian.Uint16(rest)), endOffset)
	}
}

// precedesRequest takes the requests in their order.
func (f *refusalSet) precedesRequest(r *request) bool {
	if r.inputOffset >= f.maxEndOffset {
		f.endOffsets = nil
		return false
	}
	return r.class.IsWrite() && r.inputOffset < f.endOffsets[r.slot]
}

// refuseWritesBehind lets a client resend r and its successors in their order, if r is a write that has not executed.
func (s *session) refuseWritesBehind(r *request) {
	if !r.class.IsWrite() || r.isUncertain || r.isReadOnlyScript || errors.Is(r.cancelCause, errFollowsRefusal) {
		return
	}
	for later := r.nextInSlot; later != nil && later.cancelCause == nil; later = later.nextInSlot {
		if later.class.IsWrite() {
			later.cancelCause = errFollowsRefusal
		}
	}
	if r.slot < slot.Count {
		s.refusals.addSlot(r.slot, max(s.client.GetInputOffset()+1, s.client.MeasureWaitingInput()))
	}
}
