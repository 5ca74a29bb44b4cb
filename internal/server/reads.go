package server

import (
	"math"
	"slices"
)

// checkLease reports whether the lease covers readCount reads, whose values the caller has just taken
// from the state.
func (s *Server) checkLease(readCount int) bool {
	if !s.replica.CheckLease() {
		return false
	}
	s.counters.LeaseReads += uint64(readCount)
	return true
}

// runHeadReads handles a read at the head of the queue, and reports whether it was answered.
func (c *connection) runHeadReads() bool {
	s := c.server
	if c.serveLeaseReads(s.getUnreadReplyLimit(), c.getQuota()) {
		return true
	}
	if c.suspendIfOverQuota() { // The read was deferred.
		return false
	}
	if c.redirectOrHold() {
		return true
	}
	// A wait covers only the reads that arrived before it. If it is refused, polling repeats it.
	isCovered := len(c.readWaits) > 0 && c.readWaits[len(c.readWaits)-1] == c.queue.lastSequence
	if !isCovered && s.replica.WaitForRead(c) == nil {
		c.readWaits = append(c.readWaits, c.queue.lastSequence)
		s.hasReplicaInput = true
	}
	return false
}

// serveLeaseReads answers the reads at the head of the queue under one lease check, and reports whether it did.
func (c *connection) serveLeaseReads(maxUnsentSize, maxCost int) bool {
	if !c.server.mayHoldLease {
		return false
	}
	output, end, readCount := c.appendQueuedReads(math.MaxUint64, maxUnsentSize, maxCost, !c.hasFullQuota && c.proposedCount == 0)
	if readCount == 0 || !c.server.checkLease(readCount) {
		return false
	}
	c.acceptReads(output, end)
	return true
}

// appendQueuedReads returns the connection's output extended by the replies from the head of the queue up
// to end, without storing it. It stops at a write, after lastSequence, at maxUnsentSize or maxCost,
// or at a bulk read if defersBulkReads is set. A held read is exempt, because a suspension would restart its timeout.
//
// A read in stateQueued never follows the execution of a later write of its connection, because the
// completion of a write settles the reads before it.
func (c *connection) appendQueuedReads(lastSequence uint64, maxUnsentSize, maxCost int, defersBulkReads bool) (output []byte, end *request, readCount int) {
	state := c.server.replica.GetState()
	output = c.socket.Output
	maxOutputSize := len(output) - c.socket.CountUnsent() + maxUnsentSize
	requestCost := 0
	for end = c.queue.head; end != nil; end = end.next {
		switch {
		case end.state == stateAnswered:
			output = append(output, end.reply...)
		case end.state != stateQueued || end.isWrite() || end.sequence > lastSequence,
			len(output) >= maxOutputSize || requestCost+len(output)-len(c.socket.Output) >= maxCost,
			defersBulkReads && !c.wasHeld(end) && c.deferBulkRead(end.measureCost(state)):
			return output, end, readCount
		default:
			size := len(output)
			if output = end.command.read(output, state, end); len(output) == size {
				return output, end, readCount
			}
			requestCost += end.getCost()
			readCount++
		}
	}
	return output, nil, readCount
}

func (c *connection) acceptReads(output []byte, end *request) {
	cost := len(output) - len(c.socket.Output)
	c.socket.Output = output
	for c.queue.head != end {
		cost += c.queue.head.getCost()
		c.popRequest()
	}
	c.spendQuota(cost)
}

// CompleteRead implements replica.ReadWaiter. After an error the reads stay queued: they are redirected
// or time out like any held request.
func (c *connection) CompleteRead(err error) {
	s := c.server
	lastSequence := c.readWaits[0]
	c.readWaits = slices.Delete(c.readWaits, 0, 1)
	if c.isClosed {
		return
	}
	if err == nil {
		// A deferred read would need another round, and could be deferred again.
		output, end, readCount := c.appendQueuedReads(lastSequence, s.getUnreadReplyLimit(), c.getQuota(), false)
		s.counters.QuorumReads += uint64(readCount)
		c.acceptReads(output, end)
	}
	c.finishCallback()
}

// serveReadsAfterWrite runs the reads at the head of the queue, between the application of the write
// before them and that of the next one.
//
// Without a lease, the commit of the connection's next write can confirm them instead. That write was
// proposed after they arrived, and in the same term as the write just applied. If it commits, no later
// leader had been elected when they arrived, so the present state includes all writes acknowledged by then.
func (c *connection) serveReadsAfterWrite() {
	if c.proposedCount == 0 {
		c.serveLeaseReads(c.server.getUnreadReplyLimit(), c.getQuota())
		return
	}
	if c.serveLeaseReads(maxOrderedReplySize, math.MaxInt) {
		return
	}
	state := c.server.replica.GetState()
	for r := c.queue.head; !r.isWrite() && c.socket.CountUnsent()+c.queue.size < maxOrderedReplySize; r = r.next {
		if r.state == stateQueued {
			c.queue.setReply(r, stateTentative, r.command.read(r.reply[:0], state, r))
		}
	}
}
