package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/kv"
	"github.com/bellhaven-pay/leasekv/internal/replica"
	"github.com/bellhaven-pay/leasekv/internal/resp"
)

const (
	overloadedMessage       = "TRYAGAIN overloaded: the shard cannot commit this write within request_timeout"
	pipelinedRefusalMessage = "TRYAGAIN an earlier write on this connection was refused, so this write was not executed"
	uncertainMessage        = "UNCERTAIN the write may or may not take effect: its commit could not be confirmed"
)

var (
	errMemoryLimit = errors.New("the data of this shard is at the memory limit")

	overtakenReadMessage = fmt.Sprintf("TRYAGAIN the read could not run before the next write on this connection: "+
		"a write had an uncertain outcome, or unread replies exceed %d bytes", maxOrderedReplySize)
)

// runHeadWrite handles a write at the head of the queue, and reports whether it was answered. Writes are
// refused only here, and a write that is not proposed blocks those behind it, so none overtakes another.
func (c *connection) runHeadWrite() bool {
	s, r := c.server, c.queue.head
	if c.proposedCount > 0 {
		return false // r was dropped from the log, and the writes behind it are about to be
	}
	route := s.replica.GetRoute()
	if c.refusal.coversArrival(r.arrivalTime.Add(-r.stallDuration)) {
		if s.findOtherLeader(route) != nil || route.IsCutOff {
			return c.redirectOrHold()
		}
		c.failHeadWrite(pipelinedRefusalMessage)
		return true
	}
	if route.Leader != s.self.id || s.isRemoved {
		return c.redirectOrHold()
	}
	c.proposalTerm = route.Term
	switch err := c.proposeNextWrite(); {
	case err == nil:
		return c.expireHeldWrite()
	case errors.Is(err, replica.ErrNotLeader):
		return c.redirectOrHold()
	case errors.Is(err, replica.ErrThrottled):
		return c.holdThrottledWrite()
	case errors.Is(err, errMemoryLimit):
		// Clients do not resend after OOM, so the writes behind this one, such as deletes, can proceed.
		c.failHeadWrite(fmt.Sprintf("OOM %v of %d bytes (memory_limit_mib)", err, s.options.Cluster.MemoryLimit))
	case errors.Is(err, replica.ErrFeatureVersion):
		c.failHeadWrite("ERR " + err.Error())
	case errors.Is(err, errHeldTooLong):
		c.refuseHead(fmt.Sprintf("TRYAGAIN %v %v", err, s.options.Cluster.RequestTimeout))
	default:
		c.refuseHead(overloadedMessage)
	}
	return true
}

// failHeadWrite answers the head write, which was not executed, without affecting the writes behind it.
func (c *connection) failHeadWrite(message string) {
	c.server.counters.RefusedWrites++
	c.socket.Output = resp.AppendError(c.socket.Output, message)
	c.popRequest()
}

// proposePipelinedWrites proposes the writes behind those in flight, until proposedSize reaches maxProposedSize.
// It stays within their term: an entry of a later term could commit although an earlier one is dropped.
func (c *connection) proposePipelinedWrites(maxProposedSize int) {
	if c.nextWrite == nil || c.proposedCount == 0 || c.isOutputFull() || c.server.replica.GetRoute().Term != c.proposalTerm {
		return
	}
	state := c.server.replica.GetState()
	for c.nextWrite != nil && c.proposedSize < maxProposedSize && !followsCostlyReads(c.nextWrite, state) && c.proposeNextWrite() == nil {
	}
}

func (c *connection) proposeNextWrite() error {
	s, r := c.server, c.nextWrite
	state := s.replica.GetState()
	if !r.command.isAllowedAtMemoryLimit && state.GetMemoryUsage() >= s.options.Cluster.MemoryLimit && !state.IsDuplicateRequest(r.data) {
		return errMemoryLimit
	}
	if c.isHeldTooLong(r) {
		return errHeldTooLong
	}
	if err := s.replica.ProposePipelinedCommand(r.data, c.proposedSize, r); err != nil {
		if errors.Is(err, replica.ErrThrottled) {
			c.throttleWrites()
		}
		return err
	}
	s.hasReplicaInput = true
	r.state = stateProposed
	c.proposedCount++
	c.proposedSize += len(r.data)
	c.skipNextWrite()
	return nil
}

func (c *connection) endProposal(write *request) {
	c.proposedCount--
	c.proposedSize -= len(write.data)
}

// skipNextWrite moves nextWrite to the following write in stateQueued.
func (c *connection) skipNextWrite() {
	c.isThrottled = false
	for c.nextWrite = findWrite(c.nextWrite.next); c.nextWrite != nil && c.nextWrite.state != stateQueued; {
		c.nextWrite = findWrite(c.nextWrite.next)
	}
}

// CompleteWrite implements replica.WriteWaiter.
func (r *request) CompleteWrite(result *kv.Result, err error) {
	if r.isAbandoned {
		return
	}
	c := r.connection
	c.endProposal(r)
	if c.isClosed {
		return
	}
	c.settleReadsBefore(r, err)
	switch {
	case err == nil:
		c.server.counters.AppliedWrites++
		if c.isThrottled {
			c.lastResumeTime = time.Now()
		}
		c.queue.setReply(r, stateAnswered, appendResult(r.reply, r, result))
		next := r.next
		if c.popAnswered(); next != nil {
			c.serveReadsAfterWrite()
		}
	case errors.Is(err, replica.ErrNotLeader):
		r.state, c.proposalTerm, c.lastHoldTime = stateQueued, 0, time.Now()
		if c.nextWrite == nil || r.sequence < c.nextWrite.sequence {
			c.nextWrite = r
		}
	default:
		c.server.counters.UncertainWrites++
		c.queue.setReply(r, stateAnswered, resp.AppendError(r.reply, uncertainMessage))
	}
	c.finishCallback()
}

// settleReadsBefore handles the unanswered reads between write and the write before it, given the outcome of write.
func (c *connection) settleReadsBefore(write *request, outcome error) {
	for r := write.previous; r != nil && !r.isWrite(); r = r.previous {
		switch {
		case r.state == stateAnswered:
		case errors.Is(outcome, replica.ErrNotLeader):
			c.queue.setReply(r, stateQueued, r.reply[:0])
		case outcome == nil && r.state == stateTentative:
			c.server.counters.QuorumReads++
			r.state = stateAnswered
		default:
			c.server.counters.RefusedReads++
			c.queue.setReply(r, stateAnswered, resp.AppendError(r.reply[:0], overtakenReadMessage))
		}
	}
}

const (
	// refusalMargin allows for writes that were in transit when a refusal was sent.
	refusalMargin = 10 * time.Millisecond
	// maxRefusalDuration lets a client that never stops sending recover.
	maxRefusalDuration = 500 * time.Millisecond
	// backlogInputSize is the size of one read from which more input is assumed to be in transit.
	backlogInputSize = 16 << 10
)

// writeRefusal is the period in which arriving writes count as pipelined behind a refused write. They are
// refused too: otherwise the client's retry of the first would execute after them.
type writeRefusal struct {
	endTime, latestEndTime time.Time
}

func (w *writeRefusal) coversArrival(arrivalTime time.Time) bool {
	return arrivalTime.Before(w.endTime)
}

func (w *writeRefusal) beginRefusal(now time.Time) {
	w.latestEndTime = now.Add(maxRefusalDuration)
	w.extendTo(now.Add(refusalMargin))
}

func (w *writeRefusal) extendTo(endTime time.Time) {
	if endTime.After(w.endTime) {
		w.endTime = endTime
	}
}

// extendForBacklog continues the refusal while the rest of a long pipeline arrives.
func (w *writeRefusal) extendForBacklog(arrivalTime time.Time) {
	if !w.coversArrival(arrivalTime) {
		return
	}
	if endTime := time.Now().Add(refusalMargin); endTime.Before(w.latestEndTime) {
		w.extendTo(endTime)
	}
}

// extendForPause continues the refusal at the end of a pause of the input that overlapped it. Writes that
// arrived in time are still in the socket.
func (w *writeRefusal) extendForPause(pauseTime time.Time) {
	if w.coversArrival(pauseTime) && pauseTime.Before(w.latestEndTime) {
		w.extendTo(time.Now().Add(refusalMargin))
	}
}
