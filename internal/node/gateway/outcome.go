package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// maxOrphanAge is the wait without a reply after which a session sends no more writes if its client has closed. That client has
// probably timed out and resent them on a new connection, and both copies would execute when the outage ends.
const maxOrphanAge = 250 * time.Millisecond

var (
	errOrphaned    = errors.New("the client closed the connection while the write waited")
	errPartFailed  = errors.New("another part of the request has failed")
	errUnconfirmed = errors.New("its commit could not be confirmed")
)

// detectOrphan takes a request that has waited until now, and returns isOrphaned.
func (s *session) detectOrphan(r *request) bool {
	if now := s.backend.coarseTime; !s.isOrphaned && now-max(r.startTime, s.progressTime) >= maxOrphanAge {
		s.isOrphaned = s.socket.HasRemoteClosed()
	}
	return s.isOrphaned
}

// isCancelled reports whether a router must return r instead of sending it.
func (r *request) isCancelled() bool {
	isForbidden := r.isForbidden()
	r.isOutOfOrder = r.class.IsWrite() && (!r.queue.maySend(r) || r.awaitsCloseProbe())
	return isForbidden || r.isOutOfOrder
}

// isCancelledInQueue is isCancelled for a request whose predecessors may still wait in the router.
func (r *request) isCancelledInQueue() bool {
	isForbidden := r.isForbidden()
	r.isOutOfOrder = r.awaitsCloseProbe()
	return isForbidden || r.isOutOfOrder
}

// isForbidden reports whether r must have no further attempt.
func (r *request) isForbidden() bool {
	s := r.session
	switch {
	case s.isClosed:
		return true
	case r.merger != nil && r.merger.failure != nil:
		r.cancelCause = errPartFailed
	case s.detectOrphan(r) && r.class.IsWrite():
		r.cancelCause = errOrphaned
	}
	return r.cancelCause != nil
}

// recordUncertainty takes routing.Request.IsUncertain when a router returns r.
func (r *request) recordUncertainty(isUncertain bool) {
	r.isUncertain = isUncertain && !r.isReadOnlyScript
}

// handleFailure takes r back from its router without a reply.
func (r *request) handleFailure(cause error) {
	if r.session.isClosed {
		r.setRevoked(false)
		return
	}
	isFinished := r.cancelCause != nil || !r.isOutOfOrder && !errors.Is(cause, routing.ErrSlotMoved)
	if r.queue.leaveRouter(r, isFinished); !isFinished {
		return
	}
	if !r.isExpired {
		r.session.backend.recordTimeout(r)
		r.session.refuseWritesBehind(r)
	}
	r.session.answerWithFailure(r, cmp.Or(r.cancelCause, cause))
}

// handleReply takes r back from its router with the reply of source in RESP3.
func (r *request) handleReply(source readSource, encoding []byte) {
	s, q := r.session, r.queue
	if s.isClosed {
		r.setRevoked(false)
		return
	}
	if r.isExpired {
		q.leaveRouter(r, true)
		s.finishRequest(r)
		return
	}
	s.detectOrphan(r)
	s.recordReply(len(encoding))
	isAccepted := true
	switch {
	case r.isReadOnlyScript:
		isAccepted = q.acceptRead(r, source)
	case r.class.IsWrite():
		s.probe.recordWriteReply(s.backend.coarseTime - r.routeTime)
		if r.isSequenceable {
			s.backend.bulkReads.recordPayment(s.backend.coarseTime, s.backend.coarseTime-r.routeTime)
		}
	case source != s.backend.local && !r.requiresQuorum && s.backend.areLeasesSuspended():
		isAccepted, r.requiresQuorum = false, true
	case len(encoding) > minReadWeight && !r.isPostponed && r.fanOut == nil && !s.hasReplySpace():
		isAccepted, r.isPostponed = false, true
	default:
		isAccepted = q.acceptRead(r, source)
	}
	switch q.leaveRouter(r, isAccepted); {
	case !isAccepted:
		r.hasStarted = false
		s.backend.counters.repeatedReads++
	case r.isUncertain && encoding[0] == byte(resp.KindError) && isRaisedBeforeLog(encoding[1:]):
		s.answerWithFailure(r, fmt.Errorf("a later attempt failed with %s", bytes.TrimSpace(encoding[1:])))
	default:
		s.backend.counters.countAnswer(r.class)
		if _, isFromNode := source.(*nodeConnection); isFromNode {
			s.backend.counters.nodeReplies++
		}
		r.reserveReply(len(encoding))
		r.reply = resp.AppendConverted(r.reply, r.version, encoding)
		s.finishRequest(r)
	}
}

// isRaisedBeforeLog reports whether an error reply says nothing about the earlier attempts of a write.
func isRaisedBeforeLog(text []byte) bool {
	code, _, _ := bytes.Cut(text, []byte(" "))
	return string(code) == "ERR" || string(code) == "OOM" || string(code) == "NOPERM"
}
