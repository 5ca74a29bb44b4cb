package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// After a retryable refusal of a write, a connection executes no further write. Any later write may have been sent
// before the client read the refusal, and the retry of the first would then execute after it.
//
// The client therefore needs a new connection, and the node closes this one. The durations below only choose the
// error, and a moment for the close at which no request is likely to be in transit. Library.ResumesWrites is the exception.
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

// splitPipelineMessage answers a write that was not executed. After TRYAGAIN, a library could resend it concurrently
// with the redirected requests. UNCERTAIN is the only code that applications retry and libraries do not.
const splitPipelineMessage = "UNCERTAIN other requests of this pipeline were redirected, so resend this write only after their replies"

// writeRefusal is the last retryable refusal of a write of a session.
type writeRefusal struct {
	isActive bool
	// address is the target of a MOVED reply, or empty for another error. code is that of the last such error.
	address, code string
	// lastSequence is the last request that was queued at the refusal.
	lastSequence uint64
	pipeline     pipelineDigest
	// hashes identifies all refused writes and their keys. Once it is full, it stands for everything.
	hashes map[uint64]struct{}
	// hasPipelineEnded is true once an input has arrived after a gap.
	hasPipelineEnded bool
	// hasRedirectedRead is true once a read got MOVED in a pipeline that keeps an empty address.
	hasRedirectedRead bool
	// isObsolete is true from obsoleteTime, when a new connection would have got a different reply.
	isObsolete   bool
	obsoleteTime clock.Instant
	// closeTime, unless 0, is when the connection closes at the latest.
	closeTime clock.Instant
}

// HasRefusedWrite reports whether the session executes no more writes. It then needs polling until IsCloseDue.
func (s *Session) HasRefusedWrite() bool { return s.refusal.isActive }

func (s *Session) hasRefusedOnlyReads() bool {
	return !s.hasPipelinedWrites && len(s.refusal.hashes) == 0
}

func (s *Session) isRedirectedAway() bool {
	return s.refusal.address != "" && s.refusal.address != s.group.Address
}

// isHeadOrdered reports whether later writes must not pass a refusal of the head request. The part of a pipeline
// that is not parsed yet may hold a write.
func (s *Session) isHeadOrdered() bool {
	r := s.queue.head
	mayPrecedeWrite := s.hasPipelinedWrites || !s.hasIndependentReads && (s.IsFull() || s.isPipelineArriving() || s.refusal.isActive && s.isInRefusedPipeline(r))
	return r.isWrite() || mayPrecedeWrite && !r.command.IsKeyless
}

func (s *Session) recordRefusal(address string) {
	r := s.queue.head
	s.confirmed = confirmedReads{} // The reads behind r may have to follow it.
	if !s.refusal.isActive || !s.isInRefusedPipeline(r) || s.isRetry(!s.wasHeld(r)) {
		s.refusal.pipeline = pipelineDigest{}
	}
	s.refusal.hasRedirectedRead = s.refusal.hasRedirectedRead && s.isInRefusedPipeline(r)
	if r.isWrite() {
		s.refusal.pipeline.addWrite(r)
		s.refusal.addHashes(r)
	}
	if !s.refusal.isActive && !defect.RefusalOvertaken {
		s.refusal.isActive, s.lastInputTime = true, s.group.Host.Now()
	}
	s.refusal.address, s.refusal.lastSequence, s.refusal.hasPipelineEnded = address, s.queue.lastSequence, false
}

// setCloseTimeout keeps an earlier closeTime.
func (s *Session) setCloseTimeout(timeout time.Duration) {
	s.refusal.closeTime = cmp.Or(s.refusal.closeTime, s.group.Host.Now().Add(timeout))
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

// mayResumeWrites reports whether the refusal ends without a close. That requires the end of the refused pipeline.
func (s *Session) mayResumeWrites() bool {
	switch r := s.queue.head; {
	case !s.library.ResumesWrites || s.proposedCount > 0:
		return false
	case r != nil:
		return !s.isInRefusedPipeline(r)
	}
	return !s.isPipelineArriving() && s.getReadTime().Sub(s.lastInputTime) >= pipelineGap
}

// isInRefusedPipeline reports whether r appears to have been sent together with the last refused write. All such
// writes get one kind of reply, because clients resend those of each kind and each MOVED target concurrently.
func (s *Session) isInRefusedPipeline(r *Request) bool {
	return r.sequence <= s.refusal.lastSequence || !s.refusal.hasPipelineEnded && (s.isPipelineArriving() || r.arrivalTime.Sub(s.backlogTime) < pipelineGap)
}

// followsRefusal reports whether r must be refused because an earlier write was, so that the client resends both in
// their order. Reads of other keys stay available, except in a pipeline that another node can answer as a whole.
func (s *Session) followsRefusal(r *Request) bool {
	switch {
	case !s.refusal.isActive || r.command.IsKeyless:
		return false
	case r.isWrite(), s.hasPipelinedWrites && slices.ContainsFunc(r.Arguments, s.refusal.hasHashOf):
		return true
	case s.hasRefusedOnlyReads():
		return false
	}
	return s.refusal.address != "" && (r.sequence <= s.refusal.lastSequence || !r.acceptsFollower && s.isInRefusedPipeline(r))
}

// keepPipelineTarget returns the target of the refused pipeline for a head read of it, and otherwise target.
func (s *Session) keepPipelineTarget(target string) string {
	r, address := s.queue.head, s.refusal.address
	if r.isWrite() || r.command.IsKeyless || address == "" || address == target || address == s.group.Address || !s.isInRefusedPipeline(r) {
		return target
	}
	s.markRefusalObsolete()
	return address
}

// repeatRefusal handles a head request that followsRefusal, and reports whether it was answered.
func (s *Session) repeatRefusal() bool {
	g, r := s.group, s.queue.head
	route := g.Replica.GetRoute()
	target, isOutage := g.Host.FindOtherLeader(route), route.Outage != raft.Outage{}
	isObsolete := g.isLeader() || s.isInRefusedPipeline(r) && target != s.refusal.address
	if isObsolete {
		s.markRefusalObsolete()
	}
	switch {
	case isObsolete && s.waitsForGap(r):
		return false
	case s.isInRefusedPipeline(r) && !s.isRetry(isObsolete):
		switch {
		case s.library.SplitsAtSelfRedirect && r.isWrite() && s.redirectsOnlyReads():
			s.recordRefusal(s.refusal.address)
			s.failHead(splitPipelineMessage)
		case s.refusal.address == "":
			s.refuseHead(cmp.Or(s.refusal.code, "TRYAGAIN") + pipelinedRefusalCause)
		default:
			s.redirectHead(s.refusal.address)
		}
	case g.isLeader() && !s.library.acceptsSelfRedirect():
		s.refuseHead("TRYAGAIN" + pipelinedRefusalCause)
	case g.isLeader():
		s.redirectHead(g.Address) // Every client resends after MOVED, and several reconnect if it names the same node.
	case target == "" && isOutage && !r.isWrite() && !s.isPeerBetter(route): // Holding it would delay the reads of other keys.
		s.refuseHead(cmp.Or(s.refusal.code, "TRYAGAIN") + pipelinedRefusalCause)
	default:
		return s.redirectOrHold()
	}
	return true
}

// redirectsOnlyReads reports whether reads of the refused pipeline get a MOVED that its writes cannot get, because
// earlier requests got another error, or because the target would redirect the writes back to this leader.
func (s *Session) redirectsOnlyReads() bool {
	if s.refusal.address == "" {
		return s.refusal.hasRedirectedRead
	}
	return s.group.isLeader()
}

// isRetry reports whether the head write begins a resent pipeline. Without mustBeComplete, the
// rest need not have arrived, so that a retry waits for a leader again.
func (s *Session) isRetry(mustBeComplete bool) bool {
	return !mustBeComplete && !s.refusal.pipeline.isFirstRepeated && s.repeatsFirstWrite(s.queue.head) || s.isQueueResent()
}

// waitsForGap reports whether the refusal of r, which begins a new or resent pipeline, is delayed until a gap in the input.
// The client then spends no retries on this connection.
// Some clients resend each write as its refusal arrives. A close in between would let their later writes pass the others.
// A router, which alone requests backpressure, leaves the connection at the first refusal, and needs the others to continue.
func (s *Session) waitsForGap(r *Request) bool {
	isFirst := !s.isInRefusedPipeline(r) || r.isWrite() && r.sequence > s.refusal.lastSequence && s.refusal.hasHashOf(r.data)
	return isFirst && !s.backpressure.isEnabled && !s.IsFull() && !s.hasInputGap()
}

func (s *Session) repeatsFirstWrite(r *Request) bool {
	return r.sequence > s.refusal.lastSequence && xxhash.Sum64(r.data) == s.refusal.pipeline.firstHash
}

// isQueueResent reports whether the queued writes equal the refused ones, and do not merely continue a repetition.
func (s *Session) isQueueResent() bool {
	if s.refusal.pipeline.isFirstRepeated || !s.repeatsFirstWrite(s.queue.head) {
		return false
	}
	var queued pipelineDigest
	for r := s.queue.head; r != nil; r = findWrite(r.next) {
		queued.addWrite(r)
	}
	return queued == s.refusal.pipeline
}

// IsCloseDue reports whether the caller must close the connection once the session is empty.
func (s *Session) IsCloseDue() bool {
	switch {
	case s.refusal.closeTime != 0 && s.getReadTime() >= s.refusal.closeTime:
		return true
	case !s.refusal.isActive || s.library.ResumesWrites || !s.hasInputGap():
		return false
	}
	return s.getReadTime().Sub(s.lastRequestTime) >= unusedTimeout || s.getObsoleteDuration() >= maxCloseDelay ||
		s.group.isLeader() && (!s.hasPipelinedWrites || s.refusal.address == s.group.Address || !s.library.acceptsSelfRedirect() && s.refusal.address == "")
}

func (s *Session) getObsoleteDuration() time.Duration {
	if !s.refusal.isObsolete {
		return 0
	}
	return s.group.Host.Now().Sub(s.refusal.obsoleteTime)
}

// hasInputGap reports whether the input has paused, or an obsolete refusal can wait no longer for that.
func (s *Session) hasInputGap() bool {
	readTime, isArriving := s.getReadTime(), s.isPipelineArriving()
	idleTime, busyDelay := closeIdleTime, busyCloseDelay
	if s.hasPipelinedWrites && s.isRedirectedAway() && !s.library.SplitsAtSelfRedirect {
		idleTime, busyDelay = redirectedIdleTime, redirectedBusyDelay
	}
	isIdle := !isArriving && readTime.Sub(s.lastInputTime) >= idleTime
	obsoleteDuration := s.getObsoleteDuration()
	return isIdle || !isArriving && obsoleteDuration >= busyDelay || obsoleteDuration >= maxCloseDelay
}
