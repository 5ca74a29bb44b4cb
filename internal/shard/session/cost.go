package session

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// getCost returns the cost of a queued request without that of its reply.
func (r *Request) getCost() int {
	if r.command == nil {
		return 0
	}
	return r.command.Cost + r.ExtraCost + len(r.Arguments)*sliceHeaderSize
}

// measureCost returns the cost of a queued read, judging by the present values.
func (r *Request) measureCost(state *kv.State) int {
	return r.getCost() + SumValueSizes(state, r.Arguments) + r.command.estimateExtraCost(state, r.Arguments)
}

// findReplySpace returns the size of the replies that applying write would add, and whether it may be proposed.
// Neither its own reply nor the reads between it and the write before it can wait for the client or for a quota.
func (s *Session) findReplySpace(write *Request, copySize int) (replySize int, hasSpace bool) {
	connection := s.connection
	if replySize = measureReadsBefore(write, s.group.Replica.GetState(), s.largestProposalSize); replySize >= maxOrderedReadCost {
		return 0, false
	}
	if !write.returnsPrevious {
		copySize = 0
	}
	replySize += copySize
	if replySize > 0 && s.proposedCount > 0 && connection.CountUnsent()+s.reservedSize >= connection.GetUnsentLimit() {
		return 0, false
	}
	if copySize > 0 && !write.hasSpentQuota {
		if connection.SuspendIfOverQuota() || connection.DeferBulkRead(copySize) && connection.SuspendIfOverQuota() {
			return 0, false
		}
		connection.SpendQuota(copySize)
		write.hasSpentQuota = true
	}
	return replySize, true
}

// measureReadsBefore returns the cost of the reads between write and the write before it, up to about maxOrderedReadCost.
// The writes in flight may give each key a value of up to proposalSize.
func measureReadsBefore(write *Request, state *kv.State, proposalSize int) int {
	cost := 0
	for r := write.previous; r != nil && !r.isWrite() && cost < maxOrderedReadCost; r = r.previous {
		if r.state == stateQueued {
			cost += max(r.measureCost(state), len(r.Arguments)*proposalSize)
		}
	}
	return cost
}

// SumValueSizes returns the size of the values of keys.
func SumValueSizes(state *kv.State, keys [][]byte) (totalSize int) {
	for _, key := range keys {
		size, _ := state.GetValueSize(key)
		totalSize += size
	}
	return totalSize
}

// DeferForBuffer reports whether the read waits until the output has space for replySize bytes, and if so ends
// the quota. A read waits at most once, and neither in a transaction nor between two writes in flight.
func (r *Request) DeferForBuffer(replySize int) bool {
	if r.replySize > 0 || r.session == nil || r.session.proposedCount > 0 {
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
