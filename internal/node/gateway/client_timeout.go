package gateway

import (
	"cmp"
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// A session answers its oldest request at a timeout, also while a router holds it (journal/client-timeout.md). That request
// gets no further attempt, but keeps its position in its slotQueue until the router returns it, so no later one overtakes it.

// maxTimerDelay bounds the time for which its timer retains a closed session.
const maxTimerDelay = time.Second

var (
	errClientTimeout = errors.New("no result arrived within the CLIENT TIMEOUT of this connection")
	errShardSilent   = errors.New("its shard has not answered within the gateway's retry timeout")
)

// clientTimeout is the part of a session that CLIENT TIMEOUT needs.
type clientTimeout struct {
	// duration is 0 without a timeout. host and timer are nil until the first one.
	duration time.Duration
	host     routing.Host[*request]
	timer    routing.Timer
	// timerTime is when timer expires, or 0 if it is stopped.
	timerTime time.Duration
	// expired holds the requests that have been answered, but are still in a slotQueue or have a fanOut.
	expired map[*request]struct{}
}

// SetTimeout implements server.GatewaySession.
func (s *session) SetTimeout(duration time.Duration) {
	t := &s.timeout
	if t.duration = duration; duration == 0 || t.timer != nil {
		return
	}
	t.host = s.backend.wrapHost(&shardRoute{backend: s.backend})
	t.timer = t.host.NewTimer(func() {
		if !s.isClosed {
			t.timerTime, s.backend.coarseTime = 0, t.host.ReadClock()
			s.scheduleRun()
		}
	})
}

// computeDeadline returns that of a new request, or 0.
func (t *clientTimeout) computeDeadline() time.Duration {
	if t.duration == 0 {
		return 0
	}
	return t.host.ReadClock() + t.duration
}

// expireHead answers s.head if it has timed out, and reports whether it has.
func (s *session) expireHead() bool {
	r, t, now := s.head, &s.timeout, s.backend.coarseTime
	switch {
	case r.deadline != 0 && now >= r.deadline:
		s.expireRequest(r, errClientTimeout)
	case r.outlastsOutage():
		s.backend.recordTimeout(r)
		s.expireRequest(r, errShardSilent)
	case r.deadline != 0 && (t.timerTime == 0 || r.deadline < t.timerTime):
		t.timerTime = min(r.deadline, now+maxTimerDelay)
		t.timer.Reset(t.timerTime - t.host.ReadClock())
	}
	return r.isAnswered
}

// outlastsOutage reports whether the shard of r is silent at the end of its retry timeout, or has been for that long since
// r arrived. A router would await the reply to a write for routing.WriteTimeout.
func (r *request) outlastsOutage() bool {
	b := r.session.backend
	timeout := b.options.RetryTimeout
	if b.coarseTime-(r.startTime-r.startDelay) < timeout || r.queue == nil || !r.isRouted && !r.queue.head.isExpired {
		return false
	}
	index, _ := b.findShardIndex(r)
	routes := b.shards[index]
	return b.coarseTime-routes.main.outageTime <= routing.MonitorInterval &&
		(b.coarseTime-r.startTime >= timeout || routes.selectRouter(r).GetSearchDuration()+routing.SuspicionTimeout >= timeout)
}

// scheduleOverdueSessions runs in every routing.MonitorInterval of an outage.
func (b *backend) scheduleOverdueSessions() {
	for _, q := range b.slotQueues {
		if s := q.head.session; s.head != nil && s.head.outlastsOutage() {
			s.scheduleRun()
		}
	}
}

func (s *session) expireRequest(r *request, cause error) {
	isSplit := r.fanOut != nil && r != s.nextAdmitted
	r.recordUncertainty(r.isUncertain || r.isInFlight || isSplit && r.class.IsWrite())
	if s.refuseWritesBehind(r); !r.isRouted && !isSplit {
		if r.fanOut = nil; r.queue != nil {
			s.changedSlots = append(s.changedSlots, r.slot)
		}
		s.answerWithFailure(r, cause)
		return
	}
	if !defect.TimeoutKeepsWrite {
		r.cancelCause = cmp.Or(r.cancelCause, cause)
	}
	if r.setRevoked(r.class.IsWrite()); isSplit {
		r.fanOut.cancelParts()
	}
	if s.timeout.expired == nil {
		s.timeout.expired = map[*request]struct{}{}
	}
	s.timeout.expired[r] = struct{}{}
	s.appendFailure(r, cause)
	s.admittedWeight, s.replySize = s.admittedWeight-r.weight, s.replySize+len(r.reply)
	r.weight, r.isAnswered, r.isExpired = 0, true, true
}

// releaseExpired ends r, which has left its router and its slotQueue.
func (s *session) releaseExpired(r *request) {
	delete(s.timeout.expired, r)
	s.backend.releaseRequest(r)
	s.scheduleRun() // A request to whole shards may have waited for it.
}
