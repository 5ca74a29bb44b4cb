package session

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// readWait is an outstanding call of WaitForRead or WaitForLeaderlessRead.
type readWait struct {
	// lastSequence is the last request that had arrived at the call. The wait covers no later one.
	lastSequence uint64
	// isLeased is true if the lease stood at the call, so that only pending entries delay the reads.
	isLeased            bool
	excludesLeaderReads bool
}

// confirmedWait is a wait that succeeded. Each later state of the node in that term is current for its reads too.
type confirmedWait struct {
	readWait
	term raft.Term
}

type confirmedReads struct {
	// all covers every read up to its lastSequence, and unaffected those that no pending entry affects.
	all, unaffected confirmedWait
	// awaitedSequence is the lastSequence of the newest outstanding affectedWait, or 0.
	awaitedSequence uint64
}

// affectedWait continues a wait for the reads that need the pending entries.
type affectedWait struct {
	readWait
	session *Session
}

// SetFollowerReads sets whether a follower answers the reads that are queued from now on.
func (s *Session) SetFollowerReads(isAccepted bool) {
	s.acceptsFollower, s.isRedirectedSinceRoleChange = isAccepted, false
}

// SetLastReadAcceptsFollower overrides SetFollowerReads for the read that was just queued.
func (s *Session) SetLastReadAcceptsFollower(isAccepted bool) {
	s.queue.tail.acceptsFollower = isAccepted
}

// waitOrRedirect handles a head read that the lease does not cover, and reports whether it was answered.
// If the replica refuses a wait, polling repeats it.
func (s *Session) waitOrRedirect() bool {
	if route := s.group.Replica.GetRoute(); s.mayReadOnFollower(route) && (s.waitOnLeader() || s.waitWithoutLeader(route)) {
		s.holdHead(true)
		return false
	}
	if s.redirectOrHold() {
		return true
	}
	s.waitOnLeader()
	return false
}

// mayReadOnFollower reports whether the head read stays on this node even if it does not lead. A read behind
// a redirected write follows that write, so that the client resends both in their order.
func (s *Session) mayReadOnFollower(route replica.Route) bool {
	g, r := s.group, s.queue.head
	return (r.acceptsFollower || !hasActiveLeader(route)) && r.sequence > s.redirectedSequence &&
		!g.isRemoved && !route.IsCutOff && !route.IsIsolated && s.getHeldTime(r, g.Host.Now()) < g.RequestTimeout
}

func hasActiveLeader(route replica.Route) bool {
	return route.Leader != raft.None && !route.IsLeaderSilent
}

// waitOnLeader reports whether a wait covers all queued reads, after beginning one if this node leads.
func (s *Session) waitOnLeader() bool {
	if last := s.queue.lastSequence; s.confirmed.awaitedSequence == last || len(s.readWaits) > 0 && s.readWaits[len(s.readWaits)-1].lastSequence == last {
		return true
	}
	waitForRead := Replica.WaitForQuorumRead
	if s.MayUseLease() {
		waitForRead = Replica.WaitForRead
	}
	isLeased := s.holdsLease() // It precedes the call, so that false proves a quorum read.
	if waitForRead(s.group.Replica, s) != nil {
		return false
	}
	s.addReadWait(readWait{isLeased: isLeased})
	return true
}

func (s *Session) waitWithoutLeader(route replica.Route) bool {
	if s.group.Replica.WaitForLeaderlessRead(s) != nil {
		return false
	}
	s.addReadWait(readWait{excludesLeaderReads: hasActiveLeader(route)})
	return true
}

func (s *Session) addReadWait(wait readWait) {
	wait.lastSequence = s.queue.lastSequence
	s.readWaits, s.group.HasReplicaInput = append(s.readWaits, wait), true
}

// CompleteRead implements replica.ReadWaiter. After an error the reads stay queued: they are redirected
// or time out like any held request.
func (s *Session) CompleteRead(err error) { s.completeWait(s.popReadWait(), &s.confirmed.all, err) }

// CompleteUnaffectedReads implements replica.LeaderlessReadWaiter.
func (s *Session) CompleteUnaffectedReads() replica.ReadWaiter {
	wait := s.popReadWait()
	s.confirmed.awaitedSequence = wait.lastSequence
	if s.completeWait(wait, &s.confirmed.unaffected, nil); s.isClosed || s.IsEmpty() || s.queue.head.sequence > wait.lastSequence {
		s.confirmed.awaitedSequence = 0
		return nil
	}
	return &affectedWait{wait, s}
}

// CompleteRead implements replica.ReadWaiter.
func (w *affectedWait) CompleteRead(err error) {
	s := w.session
	if s.confirmed.awaitedSequence == w.lastSequence {
		s.confirmed.awaitedSequence = 0
	}
	s.completeWait(w.readWait, &s.confirmed.all, err)
}

func (s *Session) popReadWait() readWait {
	wait := s.readWaits[0]
	s.readWaits = slices.Delete(s.readWaits, 0, 1)
	return wait
}

// completeWait stores wait in confirmed and serves its reads, unless err is set.
func (s *Session) completeWait(wait readWait, confirmed *confirmedWait, err error) {
	if s.isClosed {
		return
	}
	if err == nil {
		if defect.WaitCoversLaterReads {
			wait.lastSequence = s.queue.lastSequence
		}
		*confirmed = confirmedWait{wait, s.group.Replica.GetRoute().Term}
		if s.serveConfirmedReads(); !s.IsEmpty() {
			s.connection.SuspendIfOverQuota()
		}
	}
	s.connection.FinishCallback()
}

func (s *Session) coversHead(wait *confirmedWait) bool {
	return !s.IsEmpty() && s.queue.head.sequence <= wait.lastSequence && s.group.Replica.GetRoute().Term == wait.term
}

func (s *Session) isHeadConfirmed() bool {
	return (s.coversHead(&s.confirmed.all) || s.coversHead(&s.confirmed.unaffected)) && s.group.Replica.IsStateReadable()
}

// serveConfirmedReads answers confirmed reads as far as the quota allows, and reports whether it answered one.
func (s *Session) serveConfirmedReads() bool {
	readCount := s.serveWait(&s.confirmed.all, false)
	return readCount+s.serveWait(&s.confirmed.unaffected, !defect.QueryIgnoresPending) > 0
}

func (s *Session) serveWait(wait *confirmedWait, excludesPending bool) (readCount int) {
	if !s.coversHead(wait) {
		return 0
	}
	limits := s.getReadLimits()
	limits.lastSequence, limits.excludesLeaderReads = wait.lastSequence, wait.excludesLeaderReads
	limits.excludesPending = excludesPending && s.group.Replica.HasPendingEntries()
	if wait.isLeased {
		readCount = s.serveReads(limits)
	} else {
		readCount = s.serveQuorumReads(limits)
	}
	s.group.countReads(readCount, wait.isLeased)
	return readCount
}
