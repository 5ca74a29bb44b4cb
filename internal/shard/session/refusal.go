package session

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// After a retryable refusal of a write, a connection executes no further write. Any later write may have been sent
// before the client read the refusal, and the retry of the first would then execute after it.
//
// The client therefore needs a new connection, and the node closes this one. The durations below only choose the
// error, and a moment for the close at which no request is likely to be in transit.
const (
	// closeIdleTime without input precedes a close.
	closeIdleTime = 10 * time.Millisecond
	// pipelineGap, which exceeds a TCP retransmission, is how long after a backlog a pipeline counts as still arriving.
	pipelineGap = 250 * time.Millisecond
	// busyCloseDelay lets a client that is never idle recover, and maxCloseDelay one whose pipeline never ends.
	busyCloseDelay = 100 * time.Millisecond
	maxCloseDelay  = 3 * time.Second
	// These replace closeIdleTime and busyCloseDelay for a redirected pipeline, whose writes may return one by one.
	redirectedIdleTime  = 600 * time.Millisecond
	redirectedBusyDelay = 1500 * time.Millisecond
	// unusedTimeout without a read or write closes the connection before its refusal is obsolete. Some clients
	// notice a close only at their next PING, which should precede the return of the leadership.
	unusedTimeout = 2 * time.Second
	// maxRefusedRequests replaces MaxQueuedRequests while a pipeline waits for the close.
	maxRefusedRequests = 16 * MaxQueuedRequests
)

// writeRefusal is the last retryable refusal of a write of a session.
type writeRefusal struct {
	isActive bool
	// address is the target of a MOVED reply, or empty for another error.
	address string
	// lastSequence is the last request that was queued at the refusal.
	lastSequence uint64
	// firstHash and lastHash identify the first and the last refused write of the pipeline.
	firstHash, lastHash uint64
	// hasPipelineEnded is true once an input has arrived after a gap.
	hasPipelineEnded bool
	// isObsolete is true from obsoleteTime, when a new connection would have got a different reply.
	isObsolete   bool
	obsoleteTime clock.Instant
}

// HasRefusedWrite reports whether the session executes no more writes. It then needs polling until IsCloseDue.
func (s *Session) HasRefusedWrite() bool { return s.refusal.isActive }

func (s *Session) recordRefusal(address string) {
	r := s.queue.head
	s.confirmed = confirmedReads{} // The reads behind r may have to follow it.
	if s.refusal.lastHash = xxhash.Sum64(r.data); !s.refusal.isActive || !s.isInRefusedPipeline(r) {
		s.refusal.firstHash = s.refusal.lastHash
	}
	if !s.refusal.isActive && !defect.RefusalOvertaken {
		s.refusal.isActive, s.lastInputTime = true, s.group.Host.Now()
	}
	s.refusal.address, s.refusal.lastSequence, s.refusal.hasPipelineEnded = address, s.queue.lastSequence, false
}

func (s *Session) markRefusalObsolete() {
	if !s.refusal.isObsolete {
		s.refusal.isObsolete, s.refusal.obsoleteTime = true, s.group.Host.Now()
	}
}

// pollRefusal lets a new leader close the idle connections of a pool, each of which would cost its client a retry.
// A client that pipelines may be about to resend on this connection, so its next write starts the close.
func (s *Session) pollRefusal() {
	switch g := s.group; {
	case g.isLeader() && !s.hasPipelinedWrites:
		s.markRefusalObsolete()
	case !g.isLeader() && g.Host.FindOtherLeader(g.Replica.GetRoute()) == s.refusal.address:
		s.refusal.isObsolete = false
	}
	s.connection.SchedulePoll()
}

// isInRefusedPipeline reports whether r appears to have been sent together with the last refused write. All such
// writes get one kind of reply, because clients resend those of each kind and each MOVED target concurrently.
func (s *Session) isInRefusedPipeline(r *Request) bool {
	return r.sequence <= s.refusal.lastSequence || !s.refusal.hasPipelineEnded && (s.isPipelineArriving() || r.arrivalTime.Sub(s.backlogTime) < pipelineGap)
}

// followsRefusal reports whether r must be refused because an earlier write was. A read that only the leader
// may answer follows a redirected write of its pipeline, so that the client resends both in their order.
func (s *Session) followsRefusal(r *Request) bool {
	return s.refusal.isActive && (r.isWrite() ||
		s.refusal.address != "" && !r.acceptsFollower && s.group.isLeader() && s.isInRefusedPipeline(r))
}

// repeatRefusal handles a head request that followsRefusal, and reports whether it was answered.
func (s *Session) repeatRefusal() bool {
	g, r := s.group, s.queue.head
	if g.isLeader() {
		s.markRefusalObsolete()
	}
	switch {
	case g.isLeader() && s.waitsForClose(r):
		return false
	case s.isInRefusedPipeline(r) && (!g.isLeader() || !s.isQueueResent()):
		if g.Host.FindOtherLeader(g.Replica.GetRoute()) != s.refusal.address {
			s.markRefusalObsolete()
		} else if !g.isLeader() && s.repeatsFirstWrite(r) {
			return s.redirectOrHold() // A retry waits for a leader again.
		}
		if s.refusal.address == "" {
			s.refuseHead(pipelinedRefusalMessage)
		} else {
			s.redirectHead(s.refusal.address)
		}
	case !g.isLeader():
		return s.redirectOrHold()
	default:
		s.redirectHead(g.Address) // Every client resends after MOVED, and several reconnect if it names the same node.
	}
	return true
}

// waitsForClose reports whether the refusal of r, which begins a new or resent pipeline, is delayed until the close.
// The client then spends no retries on this connection.
// Some clients resend each write as its refusal arrives. A close in between would let their later writes pass the others.
func (s *Session) waitsForClose(r *Request) bool {
	isFirst := !s.isInRefusedPipeline(r) || s.repeatsFirstWrite(r)
	return isFirst && !s.IsFull() && !s.IsCloseDue()
}

func (s *Session) repeatsFirstWrite(r *Request) bool {
	return r.sequence > s.refusal.lastSequence && xxhash.Sum64(r.data) == s.refusal.firstHash
}

// isQueueResent reports whether the queued writes begin and end like those that were refused.
func (s *Session) isQueueResent() bool {
	if !s.repeatsFirstWrite(s.queue.head) {
		return false
	}
	last := s.queue.tail
	for last != s.queue.head && !last.isWrite() {
		last = last.previous
	}
	return xxhash.Sum64(last.data) == s.refusal.lastHash
}

// IsCloseDue reports whether the caller must close the connection once the session is empty.
func (s *Session) IsCloseDue() bool {
	if !s.refusal.isActive {
		return false
	}
	readTime, isArriving := s.getReadTime(), s.isPipelineArriving()
	idleTime, busyDelay := closeIdleTime, busyCloseDelay
	if s.hasPipelinedWrites && s.refusal.address != "" && s.refusal.address != s.group.Address {
		idleTime, busyDelay = redirectedIdleTime, redirectedBusyDelay
	}
	isIdle := !isArriving && readTime.Sub(s.lastInputTime) >= idleTime
	if !s.refusal.isObsolete {
		return isIdle && readTime.Sub(s.lastRequestTime) >= unusedTimeout
	}
	obsoleteDuration := s.group.Host.Now().Sub(s.refusal.obsoleteTime)
	return isIdle || !isArriving && obsoleteDuration >= busyDelay || obsoleteDuration >= maxCloseDelay
}
