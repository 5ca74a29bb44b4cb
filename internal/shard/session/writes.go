package session

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

const (
	overloadedMessage     = "TRYAGAIN overloaded: the shard cannot commit this write within request_timeout"
	pipelinedRefusalCause = " an earlier write or read on this connection was refused, so this request was not executed"
	uncertainMessage      = "UNCERTAIN the write may or may not take effect: its commit could not be confirmed"
)

var (
	errNoReplySpace = errors.New("the reply must wait for output space or a quota")

	overtakenReadMessage = fmt.Sprintf("TRYAGAIN the read could not run before the next write on this connection: "+
		"a write had an uncertain outcome, or unread replies exceed %d bytes", maxOrderedReplySize)
)

// runHeadWrite handles a write at the head of the queue, and reports whether it was answered. Writes are
// refused only here, and a write that is not proposed blocks those behind it, so none overtakes another.
func (s *Session) runHeadWrite() bool {
	g := s.group
	if s.proposedCount > 0 {
		return false // The write was dropped from the log, and the writes behind it are about to be
	}
	if !g.isLeader() {
		return s.redirectOrHold()
	}
	s.proposalTerm = g.Replica.GetRoute().Term
	if s.firstWriteTerm = cmp.Or(s.firstWriteTerm, s.proposalTerm); s.library.ResendsUncertainWrites && s.firstWriteTerm != s.proposalTerm {
		s.refuseHead("TRYAGAIN this connection has written in an earlier term")
		return true
	}
	switch err := s.proposeNextWrite(); {
	case err == nil:
		return s.expireHeldWrite()
	case errors.Is(err, replica.ErrNotLeader):
		return s.redirectOrHold()
	case errors.Is(err, errSlotUnavailable):
		return s.holdOrRefuseSlot()
	case errors.Is(err, errNoReplySpace):
		return false
	case errors.Is(err, replica.ErrThrottled), errors.Is(err, errBlocked):
		return s.holdThrottledWrite()
	case errors.Is(err, replica.ErrPaced):
		s.connection.SchedulePoll()
		return false
	case errors.Is(err, errProgramRefused):
		s.answerHead(append(*s.output, s.queue.head.program.result.Reply...))
		s.RestartTimeout()
	case errors.Is(err, writepolicy.ErrOutOfMemory):
		// Clients do not resend after they have read OOM, so the writes behind this one, such as deletes, can proceed.
		if s.library.ResendsLostPipelines {
			s.recordRefusal("")
		}
		s.failHead(err.Error())
	case errors.Is(err, replica.ErrFeatureVersion):
		s.failHead("ERR " + err.Error())
	case errors.Is(err, errTransactionCost):
		s.failHead("EXECABORT " + err.Error())
	case errors.Is(err, errCancelled):
		s.refuseHead("TRYAGAIN the request was not executed: " + s.cancellation.cause.Error())
	case errors.Is(err, errOvertaken), errors.Is(err, errProgramBacklog), errors.Is(err, writepolicy.ErrDeadline):
		s.refuseHead("TRYAGAIN " + err.Error())
	case errors.Is(err, errHeldTooLong):
		s.refuseHead(fmt.Sprintf("TRYAGAIN %v %v", err, g.RequestTimeout))
	default:
		s.refuseHead(overloadedMessage)
	}
	return true
}

// proposePipelinedWrites proposes the writes behind those in flight, until proposedSize reaches maxProposedSize.
// It stays within their term: an entry of a later term could commit although an earlier one is dropped.
func (s *Session) proposePipelinedWrites(maxProposedSize int) {
	if s.nextWrite == nil || s.proposedCount == 0 || s.connection.IsOutputFull() || s.group.Replica.GetRoute().Term != s.proposalTerm {
		return
	}
	for s.nextWrite != nil && s.proposedSize < maxProposedSize && s.proposeNextWrite() == nil {
	}
}

func (s *Session) proposeNextWrite() error {
	g, r := s.group, s.nextWrite
	if r.sequence <= s.cancellation.lastSequence {
		return errCancelled
	}
	if s.isBehindIDRead(r) {
		return errNoReplySpace
	}
	if !g.mayWriteSlot(r) {
		return errSlotUnavailable
	}
	if r.program != nil && !s.beginProgram(r) {
		return errProgramBacklog
	}
	if s.isBehindReservation() {
		return s.blockNextWrite()
	}
	write := &g.write
	*write = writepolicy.Write{
		Command: r.data, Slot: r.slot, User: r.user, Class: s.classifyWrite(r), Deadline: r.deadline,
		PrecedingSize: s.proposedSize, AddsNoData: r.command.IsAllowedAtMemoryLimit,
	}
	if err := s.checkWrite(r, write); err != nil {
		return err
	}
	if s.isHeldTooLong(r) {
		return errHeldTooLong
	}
	copySize := 0
	if r.copiesValue {
		copySize = g.Replica.EstimateCopySize(r.data)
	}
	if r.transaction != nil {
		readCost, err := s.checkTransactionCost(r, copySize)
		if err != nil {
			return err
		}
		copySize += readCost
	}
	if r.program != nil {
		if err := s.runProgram(); err != nil {
			return err
		}
		copySize = len(r.program.result.Reply)
	}
	replySize, hasSpace := s.findReplySpace(r, copySize)
	if !hasSpace {
		return errNoReplySpace
	}
	size, err := s.proposeRequest(r, write)
	if err != nil {
		if errors.Is(err, replica.ErrThrottled) {
			s.throttleWrites(causeWindow)
		} else if errors.Is(err, replica.ErrPaced) {
			s.class.bulkTime = g.Host.Now()
			s.throttleWrites(causePace)
		}
		return err
	}
	if write.Class == writepolicy.Bulk {
		g.Counters.BulkWrites++
	}
	g.HasReplicaInput = true
	r.state = stateProposed
	s.proposedCount++
	s.largestProposalSize = max(s.largestProposalSize, size)
	r.weight, r.reservedSize = size+kv.ComputeCopyCost(copySize), replySize
	s.proposedSize += r.weight
	s.reservedSize += r.reservedSize
	s.skipNextWrite()
	return nil
}

// proposeRequest returns the size of the command.
func (s *Session) proposeRequest(r *Request, write *writepolicy.Write) (size int, err error) {
	if r.program != nil {
		size = len(r.program.effects)
		return size, s.proposeEffects(r, write)
	}
	return len(r.data), s.group.Replica.ProposeWrite(write, r)
}

func (s *Session) endProposal(write *Request) {
	if s.proposedCount--; s.proposedCount == 0 {
		s.largestProposalSize = 0
	}
	s.proposedSize -= write.weight
	s.reservedSize -= write.reservedSize
}

// skipNextWrite moves nextWrite to the following write in stateQueued.
func (s *Session) skipNextWrite() {
	s.isThrottled = false
	for s.nextWrite = findWrite(s.nextWrite.next); s.nextWrite != nil && s.nextWrite.state != stateQueued; {
		s.nextWrite = findWrite(s.nextWrite.next)
	}
}

// CompleteWrite implements replica.WriteWaiter.
func (r *Request) CompleteWrite(result *kv.Result, err error) {
	if r.isAbandoned {
		return
	}
	s := r.session
	s.endProposal(r)
	if s.isClosed {
		return
	}
	if !errors.Is(err, replica.ErrNotLeader) && !defect.ReadOvertaken {
		s.refuseReadsBefore(r)
	}
	switch {
	case err == nil && result.Kind == kv.ResultMoved: // mayWriteSlot prevents this.
		s.group.Counters.RefusedWrites++
		s.queue.setReply(r, s.AppendRefusal(r.reply[:0], s.group.describeUnservedSlot(r)))
	case err == nil:
		s.group.Counters.AppliedWrites++
		if next := r.next; s.isThrottled || next != nil && next.state != stateProposed {
			s.RestartTimeout()
		}
		s.queue.setReply(r, r.command.AppendResult(r.reply, r.Version, result))
		if next := r.next; defect.ReadAfterFirstWrite && s.proposedCount > 0 && next.state == stateQueued && !next.isWrite() {
			next.reply = next.command.AppendRead(next.reply, s.group.Replica.GetState(), next)
		}
		s.popAnswered()
	case errors.Is(err, replica.ErrNotLeader):
		r.state, s.proposalTerm, s.lastHoldTime = stateQueued, 0, s.group.Host.Now()
		if r.program != nil {
			r.program.result = ProgramResult{} // Its copies are gone, so it runs again.
		}
		if s.nextWrite == nil || r.sequence < s.nextWrite.sequence {
			s.nextWrite = r
		}
	default:
		s.group.Counters.UncertainWrites++
		s.queue.setReply(r, resp.AppendError(r.reply, uncertainMessage))
	}
	s.connection.FinishCallback()
}

// refuseReadsBefore refuses the unanswered reads between write, which may have executed, and the write before it.
func (s *Session) refuseReadsBefore(write *Request) {
	for r := write.previous; r != nil && !r.isWrite(); r = r.previous {
		if r.state == stateQueued {
			s.group.Counters.RefusedReads++
			s.queue.setReply(r, s.AppendRefusal(r.reply[:0], overtakenReadMessage))
		}
	}
}
