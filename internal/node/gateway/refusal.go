package gateway

import (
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
	if f := &s.refusals; r.slot < slot.Count {
		if f.endOffsets == nil {
			f.endOffsets = map[int]int64{}
		}
		f.maxEndOffset = max(s.client.GetInputOffset()+1, s.client.MeasureWaitingInput())
		f.endOffsets[r.slot] = f.maxEndOffset
	}
}
