package session

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// runHeadReads handles a read at the head of the queue, and reports whether it was answered.
func (s *Session) runHeadReads() bool {
	g := s.group
	if s.serveLeaseReads(s.connection.GetUnsentLimit(), s.connection.GetQuota()) {
		return true
	}
	if s.connection.SuspendIfOverQuota() { // The read was deferred.
		return false
	}
	if s.redirectOrHold() {
		return true
	}
	// A wait covers only the reads that arrived before it. If it is refused, polling repeats it.
	isCovered := len(s.readWaits) > 0 && s.readWaits[len(s.readWaits)-1] == s.queue.lastSequence
	if !isCovered && g.Replica.WaitForRead(s) == nil {
		s.readWaits = append(s.readWaits, s.queue.lastSequence)
		g.HasReplicaInput = true
	}
	return false
}

// serveLeaseReads answers the reads at the head of the queue under one lease check, and reports whether it did.
func (s *Session) serveLeaseReads(maxUnsentSize, maxCost int) bool {
	if !s.group.mayHoldLease {
		return false
	}
	output, end, readCount := s.appendQueuedReads(math.MaxUint64, maxUnsentSize, maxCost, !s.connection.HasFullQuota() && s.proposedCount == 0)
	if readCount == 0 || !s.group.CheckLease(readCount) {
		return false
	}
	s.acceptReads(output, end)
	return true
}

// appendQueuedReads returns the connection's output extended by the replies from the head of the queue up
// to end, without storing it. It stops at a write, after lastSequence, at maxUnsentSize or maxCost,
// or at a bulk read if defersBulkReads is set. A held read is exempt, because a suspension would restart its timeout.
//
// A read in stateQueued never follows the execution of a later write of its connection, because the
// completion of a write settles the reads before it.
func (s *Session) appendQueuedReads(lastSequence uint64, maxUnsentSize, maxCost int, defersBulkReads bool) (output []byte, end *Request, readCount int) {
	state := s.group.Replica.GetState()
	output = *s.output
	maxOutputSize := len(output) - s.connection.CountUnsent() + maxUnsentSize
	requestCost := 0
	for end = s.queue.head; end != nil; end = end.next {
		switch {
		case end.state == stateAnswered:
			output = append(output, end.reply...)
		case end.state != stateQueued || end.isWrite() || end.sequence > lastSequence,
			len(output) >= maxOutputSize || requestCost+len(output)-len(*s.output) >= maxCost,
			defersBulkReads && !s.wasHeld(end) && s.connection.DeferBulkRead(end.measureCost(state)):
			return output, end, readCount
		default:
			size := len(output)
			if output = end.command.AppendRead(output, state, end); len(output) == size {
				return output, end, readCount
			}
			requestCost += end.getCost()
			readCount++
		}
	}
	return output, nil, readCount
}

func (s *Session) acceptReads(output []byte, end *Request) {
	cost := len(output) - len(*s.output)
	*s.output = output
	for s.queue.head != end {
		cost += s.queue.head.getCost()
		s.popRequest()
	}
	s.connection.SpendQuota(cost)
}

// CompleteRead implements replica.ReadWaiter. After an error the reads stay queued: they are redirected
// or time out like any held request.
func (s *Session) CompleteRead(err error) {
	g := s.group
	lastSequence := s.readWaits[0]
	s.readWaits = slices.Delete(s.readWaits, 0, 1)
	if s.isClosed {
		return
	}
	if err == nil {
		// A deferred read would need another round, and could be deferred again.
		output, end, readCount := s.appendQueuedReads(lastSequence, s.connection.GetUnsentLimit(), s.connection.GetQuota(), false)
		g.Counters.QuorumReads += uint64(readCount)
		s.acceptReads(output, end)
	}
	s.connection.FinishCallback()
}

// serveReadsAfterWrite runs the reads at the head of the queue, between the application of the write
// before them and that of the next one.
//
// Without a lease, the commit of the connection's next write can confirm them instead. That write was
// proposed after they arrived, and in the same term as the write just applied. If it commits, no later
// leader had been elected when they arrived, so the present state includes all writes acknowledged by then.
func (s *Session) serveReadsAfterWrite() {
	if s.proposedCount == 0 {
		s.serveLeaseReads(s.connection.GetUnsentLimit(), s.connection.GetQuota())
		return
	}
	if s.serveLeaseReads(maxOrderedReplySize, math.MaxInt) {
		return
	}
	state := s.group.Replica.GetState()
	for r := s.queue.head; !r.isWrite() && s.connection.CountUnsent()+s.queue.size < maxOrderedReplySize; r = r.next {
		if r.state == stateQueued {
			s.queue.setReply(r, stateTentative, r.command.AppendRead(r.reply[:0], state, r))
			if defect.ReadWithoutCommit {
				r.state = stateAnswered
			}
		}
	}
}
