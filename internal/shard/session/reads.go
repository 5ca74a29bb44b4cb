package session

import (
	"math"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// readLimits says where a run of reads ends, besides at a write.
type readLimits struct {
	lastSequence           uint64
	maxUnsentSize, maxCost int
	defersBulkReads        bool
	// excludesPending ends the run at a read that a pending entry affects.
	excludesPending bool
	// excludesLeaderReads ends it at a read that does not accept a follower.
	excludesLeaderReads bool
}

func (s *Session) getReadLimits() readLimits {
	limits := readLimits{lastSequence: math.MaxUint64, maxUnsentSize: s.connection.GetUnsentLimit(), maxCost: s.connection.GetQuota()}
	limits.defersBulkReads = s.proposedCount == 0 && !s.connection.HasFullQuota()
	return limits
}

// runHeadReads handles a read at the head of the queue, and reports whether it was answered.
func (s *Session) runHeadReads() bool {
	switch {
	case s.isHeadConfirmed() && s.serveConfirmedReads(), s.serveLeaseReads(), s.deferHeadRead():
		return true
	case s.connection.SuspendIfOverQuota(): // The read was deferred.
		return false
	case s.proposedCount > 0: // The outcome of the next write decides.
		return defect.ReadWithoutCommit && s.serveReads(s.getReadLimits()) > 0
	case !s.group.servesSlot(s.group.Replica.GetState(), s.queue.head):
		return s.holdOrRefuseSlot()
	}
	return s.waitOrRedirect()
}

// serveLeaseReads answers the reads at the head of the queue under one lease check, and reports whether it did.
func (s *Session) serveLeaseReads() bool {
	if !s.MayUseLease() {
		return false
	}
	// Without a lease, a costly read would run in vain, and a suspension would restart the timeout of a waiting one.
	if r := s.queue.head; (r.command.Cost > 0 || s.wasHeld(r) || len(s.readWaits) > 0 || s.refusal.isActive) && !s.holdsLease() {
		return false
	}
	limits := s.getReadLimits()
	limits.excludesPending = s.group.Replica.HasPendingEntries()
	output, end, readCount := s.appendQueuedReads(limits)
	if readCount == 0 || !s.group.CheckLease(readCount) {
		return false
	}
	s.acceptReads(output, end)
	return true
}

// serveReads answers reads that the present state is known to be current for, and returns their number.
func (s *Session) serveReads(limits readLimits) (readCount int) {
	output, end, readCount := s.appendQueuedReads(limits)
	if s.group.Replica.GetState().CheckIntegrity() != nil {
		s.group.HasReplicaInput = true
		return 0
	}
	s.acceptReads(output, end)
	return readCount
}

// isAffectedByPending reports whether the pending entries, which must exist, may change the reply to a read.
func (r *Request) isAffectedByPending(source Replica) bool {
	if defect.PendingChecksFirstKey && r.command.ReadsOnlyValues {
		return source.IsKeyPending(r.Arguments[0])
	}
	return !r.command.ReadsOnlyValues && !defect.PendingChecksOnlyKeys || slices.ContainsFunc(r.Arguments, source.IsKeyPending)
}

// appendQueuedReads returns the connection's output extended by the replies from the head of the queue up
// to end, without storing it.
//
// A read in stateQueued never follows the execution of a later write of its connection, because the
// completion of a write settles the reads before it.
func (s *Session) appendQueuedReads(limits readLimits) (output []byte, end *Request, readCount int) {
	state := s.group.Replica.GetState()
	output = *s.output
	maxOutputSize := len(output) - s.connection.CountUnsent() + limits.maxUnsentSize
	requestCost := 0
	for end = s.queue.head; end != nil; end = end.next {
		end.replyStart = len(output)
		switch {
		case end.state == stateAnswered || defect.ReadAfterFirstWrite && len(end.reply) > 0:
			output = end.appendReply(output)
		case end.isWrite() || end.sequence > limits.lastSequence || s.followsRefusal(end),
			len(output) >= maxOutputSize || requestCost+len(output)-len(*s.output) >= limits.maxCost,
			s.HasDeferredReads() && s.findPrecedingWait(end) != nil, s.isWaitingForIDs(end),
			!s.group.servesSlot(state, end) && defect.Move != defect.ReadIgnoresOwnership,
			limits.excludesLeaderReads && !end.acceptsFollower,
			limits.excludesPending && end.isAffectedByPending(s.group.Replica),
			limits.defersBulkReads && s.connection.DeferBulkRead(end.measureCost(state)):
			return output, end, readCount
		default:
			size := len(output)
			if output = end.command.AppendRead(output, state, end); len(output) == size {
				return output, end, readCount
			}
			requestCost += end.getCost()
			readCount++
		}
		end.replyEnd = len(output)
	}
	return output, nil, readCount
}

func (s *Session) acceptReads(output []byte, end *Request) {
	cost := len(output) - len(*s.output)
	*s.output = output
	for s.queue.head != end {
		r := s.queue.head
		if cost += r.getCost(); r.filter != nil {
			shift := len(*s.output) - len(output)
			*s.output = r.filterReply(*s.output, r.replyStart+shift, r.replyEnd+shift)
		}
		s.popRequest()
	}
	s.connection.SpendQuota(cost)
	if cost > 0 && end != nil {
		s.RestartTimeout()
	}
}

// PrepareApply implements replica.WriteWaiter. It answers the reads that still wait before the write r.
//
// They need no lease. r was proposed after they arrived, so its entry follows every entry that any node
// had revealed by then, and the state now holds all entries before it.
func (r *Request) PrepareApply() {
	if r.transaction != nil && !r.isAbandoned && !r.session.isClosed {
		r.session.group.Replica.GetState().ObserveTransaction(r.transaction)
	}
	if r.program != nil && len(r.program.Watches) > 0 {
		r.session.group.Replica.GetState().ObserveTransaction(r.program)
	}
	if r.isAbandoned || r.previous == nil || r.session.isClosed || defect.ReadOvertaken {
		return
	}
	s, g := r.session, r.session.group
	if readCount := s.serveReads(readLimits{lastSequence: r.sequence, maxUnsentSize: maxOrderedReplySize, maxCost: math.MaxInt}); readCount > 0 {
		g.countReads(readCount, s.holdsLease())
	}
}
