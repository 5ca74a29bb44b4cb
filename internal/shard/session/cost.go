package session

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// getCost returns the cost of a queued request without that of its reply.
func (r *Request) getCost() int {
	if r.command == nil {
		return 0
	}
	return r.command.Cost + len(r.Arguments)*sliceHeaderSize
}

// measureCost returns the cost of a queued read, judging by the present values.
func (r *Request) measureCost(state *kv.State) int {
	return r.getCost() + SumValueSizes(state, r.Arguments)
}

// followsCostlyReads reports whether the reads between write and the write before it would exceed a quota.
// Reads between two writes in flight cannot be suspended.
func followsCostlyReads(write *Request, state *kv.State) bool {
	cost := 0
	for r := write.previous; r != nil && !r.isWrite() && cost < maxOrderedReadCost; r = r.previous {
		if r.state == stateQueued {
			cost += r.measureCost(state)
		}
	}
	return cost >= maxOrderedReadCost
}

// SumValueSizes returns the size of the values of keys.
func SumValueSizes(state *kv.State, keys [][]byte) (totalSize int) {
	for _, key := range keys {
		value, _ := state.GetValue(key)
		totalSize += len(value)
	}
	return totalSize
}

// DeferForBuffer reports whether the read waits until the output has space for replySize bytes, and if so ends
// the quota. A read waits at most once, and not between two writes in flight.
func (r *Request) DeferForBuffer(replySize int) bool {
	if r.replySize > 0 || r.session.proposedCount > 0 {
		return false
	}
	r.replySize = replySize
	r.session.connection.EndQuota()
	return true
}

// GetDeferredReplySize returns the argument of the head request's DeferForBuffer, or 0.
func (s *Session) GetDeferredReplySize() int {
	if s.IsEmpty() {
		return 0
	}
	return s.queue.head.replySize
}
